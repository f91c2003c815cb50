# RB6: after an upgrade, the leader takes an empty mount point for a new store

**Found by** the tester of the recovery fixes: 5 of 5 accepted requests failed.

**Cause.** CB4's first fix took `MinUploadIndex` 0 for a new store, but 05b570c leaves it 0 until a sweep has candidates.

**Fix.** That of RB4: no leader creates the directory.

**Limit.** Until a leader of this release has seen the directory once, a node that has not seen it either can still write to an empty mount point.

**Test.** `TestClusterThatRestartsWithoutItsMountWritesNothingToTheMountPoint`.
