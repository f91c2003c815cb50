# LG1: `cell add` failed after a recovery if the added cell answered late

**Found by** CI: `TestRecoveredCellDeniesNoKeyOfACellWhoseAdditionItHasLost` failed in 30 of 30 runs with `added_cells[0].active: cannot be unset`.

**Cause.** A recovered cell 0 that has lost an addition takes the chain of the added cell, but only if that cell answers one optional read.
Otherwise the command registered the cell again, and then tried to copy the inactive registration over the active one. The 5 s wait
of a recovered cell, which history IDs removed, probably hid this. Nothing was lost.

**Fix.** Once the added cell answers, and is active, an empty update gives cell 0 its chain before anything is copied.

**Test.** `TestRepeatedAdditionAdoptsTheChainOfACellThatAnswersLate`, which fails with the plain copy.
