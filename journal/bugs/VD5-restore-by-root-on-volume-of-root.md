# VD5: a restore by root to an empty volume of root left the object store unusable

**Found by** the tester of PC9's fix. The nodes wrote to the volume through its group. After a restore that exited with 0, large results and uploads were `unavailable`.

**Cause.** The restore created `CLUSTER_ID` with mode 0700, and had no owner but root to give it to.

**Fix.** If root owns the directory, others can write to it and `CLUSTER_ID` is absent, a restore by root fails before it copies an object. It prints the command that creates `CLUSTER_ID`.

**Rejected.** Inheriting the volume's mode, which would let its whole group, or every user, read the documents.

**Cost.** A cluster that runs as root on such a volume needs that command too.

**Test.** `TestRestoreByRootGivesTheObjectsToTheOwnerOfTheStore`.
