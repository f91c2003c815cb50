# W1: a report charges later misses to a fault's recovery

**Found by** the dashboard tester, in a browser: "never" for a leader crash, because of a flood 10 s later.

**Cause.** The search ran backwards from the next fault or the end of the run.

**Fix.** It starts at the end of the first 5 s on time after the fault and its undo. Harm that a fault causes later than that shows in the row "no fault"; see [the attribution of misses](../fault-attribution.md).
Ending at the first good second was rejected: a paused node does its harm when a timeout ends or when it resumes.

**Test.** `TestRecoveryTime` and `TestHarmAtTheUndoCountsAfterALongRecovery`.
