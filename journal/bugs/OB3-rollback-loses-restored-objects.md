# OB3: a rollback loses a restored cluster's large content

**Found by** the tester of the operator's tools: after a restore, one worker of 05b570c failed requests; and `vireo up` lost results when it was upgraded and rolled back on a restored directory.

**Cause.** The fixes of K2 and O5 added two locations for objects without a feature level. `vireo up` also began to use the new location in directories that 05b570c had restored.

**Fix.** A restore sets level 6 if the backup has objects or the store is `local`, so that earlier builds are refused. The restore, not `vireo up`, creates `objects/`.
Setting the level in every restore was rejected: all Go stages would need a rebuild in the middle of a disaster.

**Cost.** No rollback after such a restore. A directory that 05b570c restored keeps its objects beside it until its operator creates `objects/` inside.
`vireo restore` of 05b570c still ignores the objects of a newer backup.

**Test.** `TestRestoreWithoutContentKeepsLaterObjectsInsideItsDirectory`, which also moves and restarts the directory after new writes, as O5's script did.
