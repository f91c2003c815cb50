# TC3: a worker with a waiting output did not join again

- **Found by** the tester of the fix of CC6.
- **Symptom:** After a pause or a restart of its service, an `at_most_once` worker stayed unused until its output was stored.
- **Cause:** Both paths waited for the release by the shard, which follows the last result.
- **Fix:** A shard redirects a silent worker with an earlier epoch to itself, which workers of 05b570c understand. A worker whose service is ready again resumes its session
  while outputs wait, unless it drains or has timed out.
- **Cost:** None. The worker notices the recovery at its next idle check, after up to 6 s.
- **Tests:** `TestSilentWorkerMayJoinAgainWhileAnEarlierEpochHasABatch`, `TestReplicaReturnsAfterAFaultOfItsServiceWhileAnOutputWaitsForTheStore`, `TestRecoveredHandlerDoesNotEndADrain`.
