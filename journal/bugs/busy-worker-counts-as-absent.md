# A busy worker counts as absent

Found by the review of the causes. A stage whose only worker ran an overdue batch reported no worker, so it became unavailable without a queue.

- **Cause.** Only usable workers counted.
- **Fix.** A worker that answers a ping during its overdue batch keeps the count at 1.
- **Cost.** A request that is accepted meanwhile waits for that batch.
- **Tests.** `TestWorkerWithAnOverdueBatchCountsWhileItAnswers`.
