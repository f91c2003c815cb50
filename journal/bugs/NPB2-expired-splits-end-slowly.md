# NPB2: on a nearly full disk, expired splits end at two a second

**Found by.** A tester of the fix of [NDI4](NDI4-ended-parts-fill-the-disk.md), whose cost this is.

**Symptom.** 30 requests with `fail_late` and `keep_failed` each had ten parts with checkpoints of 200 KB. With 35 MiB of 256 MiB free, 14 were still `accepted` 9 s after their deadline, and none after 21 s.
With free space, or without `keep_failed`, all had ended at that first check. In 2752578e and cc425922 the same case fills the disks, and members exit.

**Cause.** `computeJoinAllowance` lets an inventory, which runs every 500 ms, end one split if the disk has no room for its list. `chargeJoin` charges the list even if `buildFailureRetention` then omits it, as it did for 14 of 16.

**Fix.** Since [NPB4](NPB4-kept-list-fills-the-disk.md), `joinParts` omits a first failure's list that does not fit, so those requests no longer wait. Only a list that may be logged is deducted from the budget.

**Cost.** A failure that would have fitted after the log's next truncation is now `not_kept`.

**Tests.** `TestExpiredSplitsEndPromptlyOnAFullDisk`. `TestSplitsThatFailTogetherLogOnlyTheListsThatFitOnDisk` asserted the former pace, and now counts the lists that are kept.
