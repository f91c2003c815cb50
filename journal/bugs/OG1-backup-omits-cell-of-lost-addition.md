# OG1: a backup omitted a cell whose addition a recovery had lost

**Found by.** The operator tester of history IDs.

**Symptom.** Between `vireo recover` and the repeated `vireo cell add`, `vireo backup` copied only cell 0 and exited with 0. A restore lost every request of the added cell, and freed its keys.

**Cause.** The backup's header counted the cells of the chain, without those that the recovery's entry states.

**Fix.** The header has the count of the possible fence, so the backup starts again with that cell, as after an overlapping addition. It fails if the gateway has no route to it.

**Cost and limits.** A counted cell that is down fails the backup, like any other.

**Test.** `TestBackupIncludesACellWhoseAdditionARecoveryHasLost`.
