# R2: a blocked stderr on the leader stopped the cell

**Found by.** The tester of field reports (`reports/blocked_stderr_stops_cell`).

**Symptom.** 199 of 200 requests were `unavailable`, without an election.

**Cause.** The leader's event loop wrote its log lines itself.

**Fix.** Every node command logs through a bounded queue. A watchdog on the event loop was not added: a long pass after a failover would depose every
leader in turn.

**Cost and limits.** Lines beyond 4,096 are dropped and counted. A crash can lose the queued ones.

**Test.** `TestBlockedLogOutputBlocksNoCaller`.
