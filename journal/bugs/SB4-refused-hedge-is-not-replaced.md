# SB4: refused hedge is not replaced

Found by a tester of the stage fixes. After a hedge got 429, its request waited for the hung attempt's timeout. The fix of D3 had caused that.

- **Cause.** Only a failed hedge was replaced, and not one that was deferred, unstarted, revoked or lost.
- **Fix.** Every 0.1 s, a hedged batch queues a hedge for each request that has no other attempt. That replaces the special case, and bounds the rate of repeats.
- **Cost.** A failed hedge is replaced up to 0.1 s later.
- **Tests.** `TestHedgeThatEndsWithoutAResultIsReplaced`.
