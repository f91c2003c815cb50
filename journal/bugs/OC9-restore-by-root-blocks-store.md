# OC9: a restore by root left a directory store that the nodes could not use

**Found by** the tester of the operator's tools: restored results and new uploads were `unavailable`.

**Cause.** The restore created `CLUSTER_ID/RESTORE_ID/` with mode 0700 for its caller.

**Fix.** As root, it gives each entry on that path and below it to the owner of its parent (`fileowner.Inherit`). Refusing root would break scripts that work with 05b570c.

**Cost and limit.** One more pass over the copies. A new store that root owns names no service user, so its operator must change the owner.

**Test.** `TestRestoreByRootGivesTheObjectsToTheOwnerOfTheStore`.
