# VF1: a failover after a recovery forgot the cell that a gateway had reported

**Found by** the tester of [K1's fix](K1-recovery-loses-fence.md). The empty members started over 5 s after the survivor, which then stopped. 16 of 16 keys of the added cell ran again.

**Cause.** The survivor's report ended a joining member's wait for added cells, so that member ignored the gateway's hello. The report omits what gateways have said.

**Fix.** Every node takes the gateways' hellos for its whole 5 s.

**Cost.** K1's cost for a cell that only a gateway lists now applies to every member that starts.

**Test.** `TestRecoveredCellHoldsBackTheKeysOfACellThatOnlyAGatewayKnows`.
