# Q9: the rolling upgrade never ran in CI

**Found by** a review of the tests.

**Cause.** The upgrade tests started only from 4fdd9d6. Its wire version differs, so the audit always took the full stop, and no test opened data of 05b570c.

**Fix.** They run for the last release of each disk format. From 05b570c the audit upgrades and rolls back one node at a time.

**Test.** `TestPromisesHoldDuringAnUpgrade`, `TestKilledClusterOfThePreviousReleaseOpensWhole`, `TestStoppedClusterOfTheCurrentDiskFormatOpensWhole` and
`TestBackupOfThePreviousReleaseIsRestoredWhole`.
