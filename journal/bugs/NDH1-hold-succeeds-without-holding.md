# NDH1: `stage hold` succeeded without holding the stage

**Found by.** The tester of the fixes to holds, retries and store access.

**Symptom.** After a hold and a release without cell 1, a hold during a short outage of cell 0 exited with 0, and all later requests ran. So did a release that left the hold. After a longer outage the command reported a conflict with no other call.

**Cause.** [NOP4's fix](NOP4-lost-cell-blocks-revocation.md) took `hold_version` from the cells that answered. The change then lost the merge with the returning cell, and nothing checked that. A revocation could lose likewise, to the rule that keeps the last admin token.

**Fix.** Once every cell is back, the call checks that the merged chain has its change. Otherwise it fails, and says that it is not in effect and has to be repeated.

**Tests.** `TestChangeThatAReturningCellOutranksFails`. `TestRevocationAndHoldNeedNoLeaderInTheFirstCell` now checks that a partial hold stops batches.

**Cost.** A call whose read has missed an earlier change ends with a `conflict`, and the operator repeats it.

**Failed attempt.** The first fix applied the edit again to the merged chain, and the SDKs repeated a conflict after a partial read. That caused [NLT1](NLT1-repeated-release-ends-later-hold.md) and [NLT3](NLT3-revocation-removes-new-token.md).

**Rejected.** Versions from clocks, with which a fast clock would let a delayed release end a later hold.
