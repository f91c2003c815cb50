# SDK10: while one cell was down, the Go SDK kept using a cut-off gateway

**Found by** the tester of the SDKs. 104 of 198 calls for the healthy cell were refused; now none is.

**Cause.** With any leaderless cell no gateway counts as serving, and the client ranked all others alike.

**Fix.** Gateways are ranked by the number of cells that they reach. That decides new calls, the redirect of a refusal, and the move of open calls from a silent or cut-off gateway. Python and TypeScript try every gateway.

**Tests.** `TestSessionEndsIfAnotherReachesMoreCellsWhileOneCellIsDown`, `TestRefusalMovesToTheGatewayThatReachesMoreCells`, and `TestOneLeaderlessCellMovesNoCalls`, whose last check had required calls to a gateway without any leader.

**Cost.** None.

**Remains.** Behind one load-balancer address, a session is still replaced only by one that reaches every cell.
