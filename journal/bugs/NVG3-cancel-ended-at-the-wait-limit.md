# NVG3: an HTTP cancel got 202 instead of the outcome

**Found by** the tester of the gateway's and SDKs' fixes. A cancel that arrived shortly before 30 s after the deadline ended at that time, during the batch that it waited for.

**Cause.** The fix of [SDK20](SDK20-wait-counted-deadline-from-read.md) also applied to cancels.

**Fix.** A cancel's wait counts from the cancel again. It has no cost.

**Test.** `TestWaitOfACancelCountsFromTheCancel`.
