# O3: no change worked after a recovery of cell 0

**Found by.** The operator tester (`operator/recover_blocks_configuration`).

**Symptom.** `config apply` and both token commands failed for good with "streams: cannot be removed".

**Cause.** They first copied cell 0's older chain, which the other cells refused.

**Fix.** As for [V1](V1-edit-after-recovery-revives-token.md): cell 0 is repaired from the newest copy.

**Cost and limits.** None beyond V1's.

**Test.** `TestEditKeepsTheChangesThatOneCellHasLost`.
