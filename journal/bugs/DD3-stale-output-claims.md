# DD3: accepted requests waited for memory that was free

**Found by** the tester of the fix of [K26](K26-outputs-exceed-byte-budget.md), which caused it. Outputs were dropped before the second stage, and the third hung. 1,882 of 9,000 requests were not sent again, although 500 of them needed no third stage.

**Cause.** A request that was sent again kept its claim in the forecast until a checkpoint or its end, even after it had left that queue.

**Fix.** Inventories list each item's step, and the leader drops the claim of a request that has passed it.

**Rejected.** A timeout for claims: behind a slow first stage, it would send more requests than fit, and their outputs would be computed again.

**Cost.** The field `Inventory.steps`, one byte for each item. The claims stay for items on a host of an older build.

**Test.** `TestRequestThatHasPassedItsFullQueueClaimsNoMemory`.
