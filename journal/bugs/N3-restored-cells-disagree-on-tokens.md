# N3: restored cells disagreed on a token

**Found by.** The tester of known issues (`known/restored_cells_disagree_on_token`).

**Symptom.** A token worked but was not listed, and a `config apply` without a change revived a revoked one.

**Cause.** The token had changed between the copies of two cells.

**Fix.** As for [O4](O4-restored-cells-disagree-on-streams.md): all cells continue from one chain.

**Cost and limits.** None.

**Test.** `TestRestoredCellsShareOneChainWithoutTheTokensOfTheBackup`.
