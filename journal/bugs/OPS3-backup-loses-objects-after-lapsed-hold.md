# OPS3: a backup lacked objects after a restart that it waited through

**Found by.** The tester of the operator's tools.

**Symptom.** With the only gateway down for 25 s, the backup lacked 19 of 20 payloads and blamed the store.

**Cause.** The hold on removals lasts 15 s in one leader's memory, and a missing object was taken for a lost one.

**Fix.** A missing object makes the backup take another snapshot of the cell, and keep the objects that it has. One is lost only if that later snapshot still refers to it.

**Tests.** `TestBackupCopiesACellAgainAfterItsHoldHasLapsed`.

**Cost.** A store that has really lost objects costs one more copy of their cell.

**Rejected.** A logged hold without a time limit would outlive a killed backup.
