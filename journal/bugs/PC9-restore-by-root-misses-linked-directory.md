# PC9: a restore by root kept the objects behind a symbolic link

**Found** as a tester's lead, which a developer reproduced: with `CLUSTER_ID` as a link to another disk, root owned the restored objects, as in OC9.

**Cause.** `fileowner.Inherit` follows no link below its directory.

**Fix.** The restore also calls it on `CLUSTER_ID`, for the subdirectory that it has just created.

**Cost.** One more pass over the copies, only for root.

**Test.** The last step of `TestRestoreByRootGivesTheObjectsToTheOwnerOfTheStore`.
