# LC7: a pause during a term's first commit counted as retention

**Found.** As a tester's lead. It was reproduced in a package test only.

**Cause.** A leader resigns after an unusual commit delay, but has no usual one before its first commit. Outcomes could be proposed meanwhile.

**Fix.** The first entry of a term has no records, and the next waits for its commit.

**Rejected.** A fixed limit for the first commit, with which a slow disk would end every term.

**Cost.** A leader change delays the first accepts and outcomes by one commit.

**Test.** `TestNoRecordWaitsForTheUncheckedFirstCommitOfATerm`.
