# OC8: the upgrade step "create `objects/`" made a rollback lose results

**Found by** the tester of the operator's tools: 05b570c answered `result_lost` for a result that was written after the upgrade.

**Cause.** In a directory that 05b570c had restored, that step moved new objects inside it, without a feature level.

**Fix.** The step is gone, and so is the store that spanned both directories. A cluster that has written beside its directory stays there, even if
`objects/` exists inside.

**Cost.** Such a cluster gets its objects inside only by a backup and a restore.

**Test.** `TestLocalStoreBesideARestoredDirectoryStaysThere`. It takes over the half of `TestLocalStoreOfARestoredDirectoryIsInsideIt` that expected the move.
