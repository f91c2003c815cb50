# PC7: one of two sinks exited over rows that did not exist

**Found by** the tester of the recovery fixes: 6 of 60 starts of two sinks that had to undo two skips.

**Cause.** A process compared the offset that it had read earlier with the ranges that the other had changed since.

**Fix.** It reads the offset again before it reports an error, and repeats the check if that has moved.

**Cost.** One query before such an error.

**Test.** `TestSinkContinuesAfterAnotherProcessHasUndoneASkip`.
