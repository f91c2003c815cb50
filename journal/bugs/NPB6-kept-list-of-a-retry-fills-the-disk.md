# NPB6: the kept list of an expired retry can take the last free megabytes

**Found by.** The developer who fixed [NPB4](NPB4-kept-list-fills-the-disk.md), by reading the code.

**Symptom.** In a unit test, a split retry that expires logs a list that exceeds the free disk space. Members should then exit as in NPB4; that was not tried with real processes.

**Cause.** `buildFailureRetention` always keeps the failure of a retry, which starts only while the disk has room. Other files can take that room afterwards.

**Fix.** The end of a retry's last part claims twice the size of the list, for the log and the kept failures, and waits like any other output if that does not fit. That covers a report, an expiry and an inventory. A cancellation keeps nothing and does not wait, nor does a part with an open intent.

**Cost.** On such a disk the retry ends only after space is freed, even under `fail_late`.

**Rejected.** A resume point without the parts' inputs would run a stage with an effect on another input. `not_kept` would lose a payload that was already kept. A check in the inventory alone missed the expiry that a shard reports.

**Tests.** `TestExpiredRetryLogsNoListThatExceedsTheFreeDiskSpace`, `TestSplitsThatFailTogetherLogOnlyTheListsThatFitOnDisk`.
