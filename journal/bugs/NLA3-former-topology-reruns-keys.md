# NLA3: former members with their own `topology.json` ran an added cell's keys again

**Found by.** The tester of the later fixes.

**Symptom.** 16 of 16 ran twice at an `at_most_once` stage after a return. It is the rest of NOP3.

**Cause.** `CountUnseenAdditions` read only the node's own file, which knew neither the recovery nor the cell.

**Fix.** A gateway's hello has the count of its present file. The log node adopts a higher one before it reads that gateway's submissions, and holds the keys back until `cell add` is repeated.
Unlike the count that [K1](K1-recovery-loses-fence.md) removed, this one is 0 except after a return, so it needs no waiting period.

**Test.** `TestFormerMembersLearnOfAnAddedCellFromAGateway` replaces the script, which passes. It recovers, adds a cell, returns, resends and counts the executions. `TestFormerMembersLearnOfAnAddedCellFromARunningGateway` does so without a restart of the gateway.

**Cost.** One field in `GatewayHello`.

**Rejected.** A gateway that refuses such a leader would stop the keys that never moved too.

**Remains** for a gateway whose file also predates the recovery, until one with the current file has connected. Those nodes have the inputs of a cluster that was never recovered.
Only the added cell or a worker could tell them, which has not been attempted. `TestReturnRunsNoKeyAgainIfTheGatewaysTopologyPredatesTheRecoveryToo` is the expected failure.
