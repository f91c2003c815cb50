# PC8: a backup in a time namespace made a request fail early

**Found by** the tester of the recovery fixes: `deadline_exceeded` 1 s into a deadline of 60 s.

**Cause.** An equal boot ID was taken for an equal monotonic clock, also at the restart of a log node.

**Fix.** A reading includes its time namespace's offsets. One with other offsets counts as that of another machine.

**Cost.** The field `time_offsets` in the manifest and in `ledger/CLOCK`.

**Test.** `TestSavedAnchorLastsUntilAReboot`.
