# NDI4: cancelling split requests crashed every member

**Found by.** The tester of the fixes to disks, by reading.

**Symptom.** 300 parts waited with checkpoints of 200 KB, and other files left 30 MiB free. Cancelling their requests took all three disks to 0 bytes. With `fail_late` and `keep_failed`, their deadline took one disk there from 70 MiB.

**Cause.** A failed part logs the input at which a retry resumes. If that was its checkpoint, no claim covered the copy. The end of a split's last part also logs the whole list, and an inventory ended all splits at once.

**Fix.** The entry omits an input that the previous checkpoint has, and the ledger restores it. An inventory ends only as many splits as the disk has room for their lists, and always one.

**Tests.** `TestFailedPartLogsNoSecondCopyOfItsInput`, `TestSplitsThatFailTogetherLogOnlyTheListsThatFitOnDisk`.

**Cost.** The log field `Checkpoint.repeats_input`. On a full disk, large splits of a stream with `keep_failed` end one per inventory.

**Rejected.** With a claim for the copy, a cancellation would wait for the space that it is meant to free, or a retry would lose its input.
