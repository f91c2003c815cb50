# PC6: a second sink copied acknowledged effects into an empty database

**Found by** the tester of the recovery fixes: after `sink unbind`, with cells briefly down, up to 21 of 60 acknowledged effects were copied. 05b570c copies all.

**Cause.** The second process saw the first one's offset of one cell, and so took the table for a dump that lacks the other cells (WC1).
So did a single sink that restarted between two cells.

**Fix.** A new table gets the offsets of an unbound sink for all cells in one transaction. The tester's script then copied 0 of 60.

**Rejected.** Adopting the offset for each cell is WC1, which loses effects. The single transaction was at first rejected too, for the cost below.

**Cost.** The first start of an unbound sink with a new table copies nothing until every cell has answered. The cells keep the effects meanwhile.

**Test.** `TestUnboundSinkStoresTheOffsetsOfAllCellsOrOfNone`.
