# K9: drain adds a run

Known from a run of `TestAttemptLimitSurvivesFailover` under load, which saw four runs at `max_attempts: 3`.

- **Cause.** A stopping host passed the items of every batch on after 1 s, so a longer attempt ran again and was not counted. The original run may instead have had a duplicate from a host that looked silent; duplicates still count separately.
- **Fix.** It passes on only the batches of a worker that answers no ping. It also waits for an `at_most_once` batch while it has no leader, where it used to exit after 2 s.
- **Cost.** A host stops only after its longest batch, which can take the stage's timeout. Its batches are not hedged meanwhile.
- **Tests.** `TestStoppingHostRepeatsABatchOnlyIfItsWorkerIsSilent`, `TestStoppingHostWithoutALeaderWaitsForItsAtMostOnceBatch`.
