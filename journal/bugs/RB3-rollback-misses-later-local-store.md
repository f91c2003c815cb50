# RB3: a rollback loses a local store that was added after a restore

**Found by** the tester of the recovery fixes: 05b570c was not refused, and a large result read `result_lost`.

**Cause.** OB3's fix set the feature level only at the restore. I had seen this case and judged it too remote.

**Fix.** Adding the store `local` to a restored cluster needs level 6.

**Test.** `TestLocalStoreThatIsAddedAfterARestoreNeedsItsLevel`.
