# K24, Q6: forwarded outputs wait for a link timeout

Found by the review of the tests: `TestHostWithoutWorkers` had been loosened, and requests waited 5 s in a partition.

- **Cause.** A worker forwarded each new copy of a lost request on the same dead link. The test cut a host off from all workers, so the next stage moved away and hid that.
- **Fix.** Workers do not forward a request that was sent again. The test no longer waits for a backlog, and exempts a request with an intent or a cancellation only if the host has sent it in a batch without an answer. Those must wait, since the batch may be running.
- **Cost.** One optional field, and one more trip per stage for a request that was lost.
- **Tests.** `TestHostWithoutTheWorkersOfTheFirstStage`, in which 21 of 600 seeds failed before.
