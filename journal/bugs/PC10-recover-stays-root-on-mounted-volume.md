# PC10: `vireo recover` stayed root if root owned the log's directory

**Found** as a tester's lead, which a developer reproduced: in a `raft` directory of root with mode 0770, as on a mounted volume, the new segment
belonged to root, as in RC2.

**Cause.** The command took the directory's owner for the service user.

**Fix.** If root owns the directory and others can write there, it continues as the owner of a file in it, and joins the directory's group.

**Cost.** None.

**Test.** `TestRecoverKeepsTheOwnerOfALogOnAVolumeOfRoot`.
