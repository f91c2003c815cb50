# K22: a restore revived revoked tokens

**Found by.** The tester of known issues (`known/restore_revives_token`).

**Symptom.** An admin token that was revoked after the backup read results and took a backup.

**Cause.** A backup cannot know of later revocations, and the restore kept all of its tokens.

**Fix.** A restore drops them and lists their names, unless `--keep-tokens` is given.

**Cost and limits.** Teams and sinks need new tokens after a restore. The change broke the chart's restore; see [L1](L1-chart-refuses-restore.md).

**Test.** `TestRestoredCellsShareOneChainWithoutTheTokensOfTheBackup`.
