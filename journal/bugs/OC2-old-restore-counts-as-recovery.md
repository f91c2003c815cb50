# OC2: a cluster that 4fdd9d6 had restored answered `unknown` in each rolling restart

**Found.** By the tester of the operator's tools: 160 of 228 calls got 504.

**Cause.** That release left a feed gap without a `restore_id`, as a forced recovery does, so each new leader waited 5 s for unlisted cells.

**Fix.** A member that has waited tells a restarted one that its list of cells is complete. [VC4](VC4-rolling-restart-holds-keys-back.md) has the attempts and the cost.

**Test.** `TestRestartedMemberOfARecoveredCellLearnsOfAddedCellsFromTheOthers`.
