# L1: the chart refused every restore that drops the tokens

**Found by.** A check of the chart's restore path after the fix of [K22](K22-restore-revives-tokens.md).

**Symptom.** The init job failed with "the last admin token cannot be revoked".

**Cause.** The job plans the restore once before any Secret exists, so without the new tokens. The backup's tokens had hidden that.

**Fix.** `Backup.CheckRestore` plans with a temporary admin token.

**Cost and limits.** None. `vireo restore` itself was not affected.

**Test.** `TestValuesCanBeCheckedBeforeTheNewTokensExist`.
