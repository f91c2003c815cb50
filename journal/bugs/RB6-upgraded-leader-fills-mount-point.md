# RB6: after an upgrade, the leader takes an empty mount point for a new store

**Found by** the tester of the recovery fixes: 5 of 5 accepted requests failed.

**Cause.** CB4's first fix took `MinUploadIndex` 0 for a new store, but 05b570c leaves it 0 until a sweep has candidates.

**Fix.** That of RB4: no leader creates the directory.

**Limit.** Until a leader of this release has seen the directory once, a node that has not seen it either can still write to an empty mount point.

**Test.** `TestClusterThatRestartsWithoutItsMountWritesNothingToTheMountPoint`.

**Second fix,** with wire version 4. No write creates the directory in a shared store. Only the first leader of cell 0 does, before its first entry, and `config apply`
before its change commits, and a restore. So no leader has to announce the directory, and `is_store_in_use` is gone from grants, probes and batches.
RB4 cannot return, since no leader of 05b570c can run beside this build. An unused store of 05b570c needs the subdirectory created by hand; the changelog says so.

**Rejected.** A retry by later leaders until one has logged the directory: an upload can be accepted between its creation and that entry, and the next leader may lack the mount.

**Test.** `TestStoreThatNoLeaderHasSeenTakesNoUploadWithoutItsMount`, which fails if a write may create the directory.
