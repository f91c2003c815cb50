# K18: `cell add` ends the sink of a feed that was turned off

**Found** in the journal's own notes, and reproduced with `known/cell_add_ends_sink_of_disabled_feed`: 84 of 100 outcomes undelivered.

**Cause.** A cell creates a feed when its chain has `outcome_feed`. A cell that is added later has none, and the sink took that for a mistyped stream.

**Fix.** Only cell 0 decides that a feed does not exist. In other cells the sink waits for it, and `sink parked replay` skips them. That alone would lose outcomes
if the feed were turned on again while the sink is down, so a new cell is also created with every feed of cell 0, and gets their sinks.

**Rejected.** Creating the feed at a registration changes how an entry applies, so members of two builds would differ.

**Test.** `TestSinkOfADisabledFeedOutlastsAnAddedCell` and `TestAddedCellKeepsOutcomesForTheSinkOfADisabledFeed`.
