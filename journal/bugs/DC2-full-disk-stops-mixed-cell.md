# DC2: one full disk stopped a cell during an upgrade

**Found.** By the tester of HC1's fix. With one follower on 05b570c and another nearly full, no accepted request finished. 05b570c finished all.

**Cause.** An older build reports no measurement, so the leader took the majority of two members, which is the smaller one.

**Fix.** An active older voter counts with the largest measurement, until it reports that its storage is full. Counting it as unlimited would remove the limit while two members are older.

**Cost.** None. **Test.** `TestVoterOfAnOlderBuildHasDiskSpaceUnlessItIsFull`.

**Deleted** with wire version 4, which keeps nodes of 05b570c out of the cluster.
