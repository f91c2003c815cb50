# V1: the first edit after a recovery revived a revoked token

**Found by.** The tester of open leads (`leads/recover_revives_token`).

**Symptom.** After a recovery of cell 0, an unrelated `token create` made a token valid that cell 1 had revoked.

**Cause.** Every edit first copied cell 0's chain over the others.

**Fix.** It first gives every cell the newest chain of any of them, one version at a time, because a ledger ignores any version but the next.

**Cost and limits.** An edit reads every cell's chain. A change that no cell holds any more stays lost.

**Test.** `TestEditKeepsTheChangesThatOneCellHasLost`, `TestCopyWithTheVersionOfCellZeroIsNewer`.
