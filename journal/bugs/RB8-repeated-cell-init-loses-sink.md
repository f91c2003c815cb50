# RB8: a repeated `cell init` loses the sink of a feed that is off

**Found by** the tester of the recovery fixes: 20 of 40 outcomes expired undelivered.

**Cause.** K18's fix left out a cell that is registered already, because the copy that turns the feeds off again would have overtaken the version of cell 0.

**First fix.** Such a cell started one version lower. A feed that was turned on for the first time, and off again, between `cell init` and `cell add` still reached the new cell without its sinks.

**Fix.** `cell add` creates each feed of cell 0 with `CreateFeed`. `cell init` no longer alters the chain or its version.

**Tests.** `TestAddedCellGetsTheSinkOfAFeedThatWasToggledDuringTheAddition`, `TestAddedCellKeepsOutcomesForTheSinkOfADisabledFeed`.
