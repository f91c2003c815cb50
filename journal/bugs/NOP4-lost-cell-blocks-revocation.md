# NOP4: while one cell had no leader, no token could be revoked and no stage held

**Found by.** The second operations tester.

**Symptom.** Both commands failed after 15 s and changed nothing, and the leaked token's requests ran in the other partition.

**Cause.** Every edit first read and synchronized the chains of all cells, and cell 0 ordered the edits.

**Fix.** If a cell does not answer, the others log the revocation or the hold as a *partial change*: the digests of the revoked tokens, and the version before it. `route.FindNewest` ranks such a chain
by that earlier version, and merges all partial changes into the newest chain. Revocations add up, and the higher `hold_version` wins. The command then waits for the missing cell, and fails with advice if that stays down.
The next change of any kind gives every cell the merged chain.

**Tests.** `TestRevocationAndHoldNeedNoLeaderInTheFirstCell`, `TestRevocationAndHoldReachTheCellsThatHaveALeader`, `TestChangesOnBothSidesOfAPartitionAreMerged`, `TestAdminTokensThatRevokeEachOtherLeaveOne`.

**Rejected.** Writing the next version to the cells that answer. Without cell 0 that version can outrank an edit which cell 0 has logged, and whose command then reports success for a change that it has overwritten.

**Cost and limits.** The field `Chain.partial_change`, and one more read of the chains for each revocation or hold. The returning cell gets the change only from the next command; until then its partition runs a held stage,
and a gateway that reaches no other cell accepts the token. `config apply`, `token create` and `import pause` still need every cell.
