# NOP1: after a restore, every backup reported lost objects

**Found by.** The tester of the operator's tools.

**Symptom.** The backups of 7 of 12 restored clusters lacked 1 to 8 objects that no request had.

**Cause.** Pebble is ahead of the state file in a snapshot, so a restore leaves feed blocks in its gap. The list of objects skipped only expired ranges.

**Fix.** It skips gaps too.

**Tests.** `TestSnapshotListsNoObjectOfARestoresGap`.
