# TC8: one slow failed upload gave `effect_unknown` without a retry

**Found.** By the tester of the stage fixes.

**Cause.** The time for the retries of an `at_most_once` output began before its first write.

**Fix.** It begins after that write. [CC6](CC6-store-outage-holds-workers.md) has the attempts and the cost.

**Test.** `TestFailedUploadDoesNotCountTowardTheRetriesOfItsOutput`.
