# T5: one transfer or scrape made refusals take over 10 ms

**Found.** By the lateness tester: 5% of the refusals of a nearly idle gateway.

**Cause.** The gateway ran on one thread, and a copy to a fast peer never blocks.

**Fix.** A transfer, and a scrape of over 100 streams, give the gateway all of its threads at once.

**Cost.** Calls take more CPU during that work, and for a second after it.

**Tests.** `TestDownloadRequestsThreadsForEachPart`, `TestFollowLoadSetsTheThreadCount`.
