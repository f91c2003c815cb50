# N1: a deposed leader's chain revived a revoked token

**Found by.** The tester of known issues (`known/deposed_leader_revives_token`).

**Symptom.** A `config apply` through a gateway that was cut off with cell 0's old leader made a revoked token valid again, in 13 of 15 rounds.

**Cause.** `GetChain` answered without a quorum, and the command copied that chain to the other cells under a higher version.

**Fix.** `GetChain` waits for a read barrier, and a command copies only the newest chain of all cells.

**Cost and limits.** One round of heartbeats per read of the chain, which fails without a quorum.

**Test.** `TestLeaderWithoutAQuorumReturnsNoChain`.
