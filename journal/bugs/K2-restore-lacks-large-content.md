# K2: a backup lacked large payloads and results

**Found by.** A review of the documents; reproduced by the tester of known issues (`known/restore_lacks_large_content`).

**Symptom.** After the original had run past the retention, every large result of a restored cluster was `result_lost`, and every unfinished large
request failed.

**Cause.** A backup held only references.

**Fix.** The command lists the references in each cell's copy and downloads them through the gateway. It renews `Backups.HoldObjects` meanwhile, since
in a busy cell some object expires during every backup. A restore writes them below the new cluster's own prefix, which sweeps them like its other
objects. Their original names were rejected as the target: an original that still runs would delete them again.

**Cost and limits.** Backups are larger and slower, delay removal, and hold one reference per object in memory. A restore needs write access to the
store. `--without-objects` gives the previous behaviour. The backup version is unchanged. Workers of earlier releases do not find the copies.

**Test.** `TestBackupRestoresLargeContentWithoutTheOriginalStore`, `TestObjectsThatExpireDuringABackupAreCopied`,
`TestBackupReportsLostObjectsAndRestoresTheOthers`.
