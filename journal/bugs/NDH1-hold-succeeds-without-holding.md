# NDH1: `stage hold` succeeded without holding the stage

**Found by.** The tester of the fixes to holds, retries and store access.

**Symptom.** After a hold and a release without cell 1, a hold during a short outage of cell 0 exited with 0, and all later requests ran. So did a release that left the hold. After a longer outage the command reported a conflict with no other call.

**Cause.** [NOP4's fix](NOP4-lost-cell-blocks-revocation.md) took `hold_version` from the cells that answered. The change then lost the merge with the returning cell, and nothing checked that. A revocation could lose likewise, to the rule that keeps the last admin token.

**Fix.** Once every cell is back, the edit is applied again to the merged chain, and that decides the result. A read of the hold says whether a cell was missing, and the three SDKs then repeat both calls after a conflict.

**Tests.** `TestChangeThatAReturningCellOutranksIsRepeatedOrFails`, and `TestHoldIsRepeatedAfterAConflictOnlyIfItsReadWasPartial` with its Python and TypeScript counterparts. `TestRevocationAndHoldNeedNoLeaderInTheFirstCell` now checks that a partial hold stops batches.

**Cost.** The field `is_partial`. A call that began in an outage can take effect after another that overlaps it.

**Rejected.** Versions from clocks, with which a fast clock would let a delayed release end a later hold.
