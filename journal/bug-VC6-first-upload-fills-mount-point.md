# VC6: a store's first upload went into an empty mount point

**Found by** the tester of the fix of RB4: the upload succeeded during an outage of the mount, and was lost afterwards. 05b570c does the same.

**Cause.** Since that fix only a write created the cluster's directory, so a store without writes could not be told from an empty mount point.

**Fix.** The leader of cell 0 creates it too, but only if no object can precede its term: it is the first leader, or began without a store. That avoids RB6. A write still creates it otherwise, which avoids RB4.

**Cost and limits.** A store that is mounted only after the first start needs the subdirectory created by hand; the error says so. A store that 05b570c configured and never wrote to stays exposed until its first write.

**Test.** `TestOnlyTheFirstLeaderCreatesTheClusterDirectory`, which that fix had deleted. The mount test no longer asserts that only a write creates the directory, which was the bug.
