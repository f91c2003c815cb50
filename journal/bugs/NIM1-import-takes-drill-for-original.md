# NIM1: a rehearsal on a restored copy counted for the original

**Found by.** The tester of the fixes of the import.

**Symptom.** The same command against the original submitted nothing, and succeeded. The fix of USR5 caused it.

**Cause.** A restore keeps the cluster ID.

**Fix.** The restore ID or the location must be equal too.

**Tests.** `TestImportBelongsToOneCopyOfACluster`.
