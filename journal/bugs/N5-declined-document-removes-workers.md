# N5: declined document removes workers

Found by the known-issues tester. A document that was always `not_started` never ended, and its workers kept leaving the stage.

- **Cause.** A worker took a batch without a started item for a dead service, and nothing counted the requeues.
- **Fix.** The worker stays if its service is ready, and reports the batch as declined. The request is isolated, and after three such batches its leader sends it again with a delay that doubles up to 10 s. After the deadline, each of those rounds uses an attempt. At an `at_most_once` stage the failure is not preceded by a revocation, after which another copy could start.
- **Cost.** One optional field. A ready service that declines every call now fails late requests, as one that answers 429 does.
- **Tests.** `TestDeclinedItemIsPostponedAndUsesAttemptsAfterItsDeadline`, `TestResultTellsADeclinedBatchFromABackoff`, `TestEveryRequestEndsAfterTrafficStops`.

## The promise that an unstarted item uses no attempt

For an item that a ready service never starts, it contradicts the stronger one that every accepted request gets an outcome: some decline must be the last. It still holds before the
deadline, in a batch of several, and whenever the service is not ready or not reached. Charging only while the service starts other items was rejected, since a lone
document would never end. The price is that a ready service which declines everything fails its late requests.
