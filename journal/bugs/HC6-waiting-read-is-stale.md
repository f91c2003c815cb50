# HC6: a waiting read got `accepted` from a deposed leader after the outcome

**Found.** By the core tester, in 5 of 5 runs: a leader and a gateway were cut off, and a read there had `wait=outcome` and `Vireo-Wait-Ms: 100`.

**Cause.** The fix of X9 asked a quorum only for reads that do not wait. A waiting read was assumed to end with the outcome, but it returns its first reply if the wait ends earlier.

**Fix.** Every read of an unfinished request passes the barrier before it becomes a waiter. The exception is a call that has had its accept, and that
its gateway attaches to a new leader. It carries its request ID, since a barrier for each window of such calls would lengthen a failover.

**Cost.** One round trip to the followers before a waiting read's accept. The calls that an older gateway attaches pay it too.

**Test.** `TestLeaderWithoutAMajorityDoesNotEndAWaitingReadAsAccepted`.
