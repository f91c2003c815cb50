# AG4: a move of a stage ignores its service's `Retry-After`

- **Found by:** CI. `TestRetryAfterIsObservedAndUsesNoAttempt` counted 4 calls instead of 2, and then did so in 6 of 10 runs.
- **Cause:** the fix of A13 ended a worker's backoff in each new epoch, so that the new shard could learn from a call which stream the delay is for.
  A stage moves twice in the first second of a cluster, and each move called the service again. The unit test of that rule used the delayed stream itself.
- **Fix:** the worker keeps each stream's delay. It returns a batch with an item of such a stream unstarted, and names those items, which tells the shard the same without a call.
- **Rejected:** keeping the whole backoff, which stops the other streams for up to a minute after a move.
- **Test:** that test, unchanged, passed 12 of 12 runs; `TestNewShardLearnsTheDelayOfAStreamWithoutACall`.
