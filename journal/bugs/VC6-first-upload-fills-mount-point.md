# VC6: a store's first upload went into an empty mount point

**Found by** the tester of the fix of RB4: the upload succeeded during an outage of the mount, and was lost afterwards. 05b570c does the same.

**Cause.** Since that fix only a write created the cluster's directory, so a store without writes could not be told from an empty mount point.

**Fix.** The first leader of cell 0 creates it too, and so does `config apply` once it has added a store. No object can precede either.
My first version left an added store to the leader's next sweep, and its tester showed that a failover in that second reopened the bug (WC6). That avoids RB6. A write still creates it otherwise, which avoids RB4.

**Cost and limits.** A store that is mounted only after the first start needs the subdirectory created by hand; the error says so (WC9). A store that 05b570c configured and never wrote to stays exposed until its first write.

**Test.** `TestOnlyTheFirstLeaderCreatesTheClusterDirectory`, which that fix had deleted. The mount test no longer asserts that only a write creates the directory, which was the bug.

**Closed** by the second fix of [RB6](RB6-upgraded-leader-fills-mount-point.md). A store that is not mounted at the first start still looks like a new one, which no program can tell.
