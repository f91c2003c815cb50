# OB1: after a restore, a worker keeps the backup's store

**Found by** the tester of the operator's tools: with most of cell 0 starting 5 s late, 12 of 12 restored requests failed or lost their results.

**Cause.** A worker took the store's URL and the restore ID from any log node, once. Before its first election, a restored node has not applied the restore's entries, and named the backup's.

**Fix.** That of S2: each batch carries the settings, which come from a leader.

**Test.** `TestObjectStoreOfTheBatchNeedsNoLogNode`. The tester's script passes with it.
