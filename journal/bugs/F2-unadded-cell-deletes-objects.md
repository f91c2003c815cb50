# F2: a cell that was never added deleted live objects

**Found by.** The connectors tester (`connectors/unadded_cell_deletes_objects`).

**Symptom.** Cell 1 was prepared twice, and only the second was added. Half of the large results were `result_lost` 10 s later.

**Cause.** Both had the same prefix, and the empty ledger of the first referred to nothing.

**Fix.** A cell sweeps only once its own chain lists it as active.

**Cost and limits.** None.

**Test.** `TestCellThatWasNeverAddedRemovesNoObject`.
