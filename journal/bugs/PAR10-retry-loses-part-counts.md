# PAR10: a retry that resumes after the join loses `parts`

**Found by.** The parts tester.

**Symptom.** Generation 2 succeeded without a page and without `parts`, so it looked complete.

**Cause.** The stored resume point omitted the counts of the last checkpoint.

**Fix.** It has them. For a failure that an earlier release stored, the retry takes those of the outcome.

**Cost.** None.

**Tests.** `TestRetryAfterTheJoinKeepsThePartCounts`, `TestSplitRequestsOfTheLastReleaseFinish`.
