# OPS13: `--rerun-unfinished` reported a failed backlog as running

**Found by.** The tester of operations.

**Symptom.** "199 unfinished requests run again, and 0 fail", and all ended as `effect_unknown`. The backup was of a cluster that had been restored without the flag.

**Cause.** The first restore fails waiting requests through `DoubtTerm`, at their turn. The second plan counted them as unfinished.

**Fix.** The plan counts them as failed.

**Test.** `TestRerunCountsTheBacklogThatAnEarlierRestoreHasFailed` replaces the script, which passes.

**Cost.** Such a restore reads the backup's queues once more for each plan.

**Rejected.** Lowering `DoubtTerm`. The flag vouches only for the time after this backup, while the first original may have applied those effects. The first restore has also reported them as failed.
