# RB2: the inspection of vireo recover rewrote the ledger

**Found by.** The tester of the recovery fixes (`recover_inspection_changes_data`).

**Symptom.** After root had inspected two members, neither could start: "MANIFEST: permission denied".

**Cause.** The fix of O14 opened the ledger for writing, only to read its position.

**Fix.** `ledger.ReadDurablePosition` reads the state file alone.

**Cost and limits.** None.

**Test.** `TestRecoverWithoutItsFlagChangesNoLedgerFile`.
