# O5: `vireo up` kept the objects of a restored directory outside it

**Found by.** The operator tester (`operator/restored_up_stores_objects_outside`).

**Symptom.** Large results were `result_lost` after the stopped directory was moved.

**Cause.** The local store was two levels above the role's directory, which in the output of a restore is one level too far.

**Fix.** `vireo up` creates `objects/` in its data directory, and a node prefers an `objects/` beside its role's directory. The outer directory is
still read and swept.

**Cost and limits.** A Go stage that runs against such a directory must be rebuilt, since an earlier SDK knows only the outer one.

**Test.** `TestLocalStoreOfARestoredDirectoryIsInsideIt`.

**Checked** after its script had become obsolete: that test and `TestRestoreWithoutContentKeepsLaterObjectsInsideItsDirectory` fail if a node always opens the outer directory.
