# O1: a cell that was added after a restore reused feed offsets

**Found by.** The operator tester (`operator/added_cell_reuses_feed_offsets`).

**Symptom.** 39 of 200 effects never reached PostgreSQL, while the sink showed no lag.

**Cause.** The new cell's feeds began at 0, and the sink resumed at the offset that it had reached in the lost cell of that index.

**Fix.** The first entry of a cell that is added to a restored cluster skips to `restore_id`. That value is the same for every member, unlike a clock
reading.

**Cost and limits.** The feeds of such a cell begin with a gap.

**Test.** `TestCellThatIsAddedAgainAfterARestoreReusesNoFeedOffset`.
