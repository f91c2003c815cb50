# NIM9: after a `chmod -R`, a running import submitted 16 files a second

**Found by.** The tester of the fixes of the import.

**Symptom.** 400 of 6,000 in 25 s. The fix of PUB4 caused it.

**Cause.** Each file with a new stamp waited a second while it held one of 16 descriptors.

**Fix.** It waits without one.

**Tests.** `TestFilesWhoseMetadataChangesSettleTogether`.
