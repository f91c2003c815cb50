# RB8: a repeated `cell init` loses the sink of a feed that is off

**Found by** the tester of the recovery fixes: 20 of 40 outcomes expired undelivered.

**Cause.** K18's fix left out a cell that is registered already, because the copy that turns the feeds off again would have overtaken the version of cell 0.

**Fix.** Such a cell starts one version lower.

**Limit.** A feed that is turned on for the first time, and off again, between `cell init` and `cell add` reaches the new cell only when it is next turned on.

**Test.** `TestCellThatIsInitializedAgainGetsTheDisabledFeeds`.
