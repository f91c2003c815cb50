# PC4: an upgraded sink stops after a gap that 05b570c skipped (open)

**Found by** the tester of the recovery fixes: after a rollback by a restore and a second upgrade, the sink exited, and its advice ran 10 triggers twice.

**Cause.** CC14's check takes the last recorded gap for the last skipped one, and 05b570c records none.

**Change.** Where that is possible, the error first names the remedy for it, which repeats no effect: delete the recorded ranges.

**Rejected.** Continuing whenever the offset has passed the feed's gap: a busy other restore leaves the same offsets, so CC14's silent loss would return. Comparing rows with the feed: both may have been deleted.

**Test.** `operator/upgraded_sink_rejects_own_rows`, an expected failure.
