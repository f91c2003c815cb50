# PC4: an upgraded sink stopped after a gap that 05b570c skipped

**Found by** the tester of the recovery fixes: after a rollback by a restore and a second upgrade, the sink exited, and its advice ran 10 triggers twice.

**Cause.** CC14's check takes the last recorded gap for the last skipped one, and 05b570c records none.

**Fix.** Before it exits, the sink compares its last row with the feed's effect at that offset. Request IDs do not recur, so an equal one shows that
this feed was being copied. It then records the gap's end, as it does if its offset is exactly there.

**Rejected.** Continuing whenever the offset has passed the feed's gap: a busy other restore leaves the same offsets, so CC14's silent loss would return.

**Cost.** One read and one query, which needs `SELECT` on the effects table, only where the sink exited before.

**Remains.** If that row or that effect has been deleted, the sink's whole input equals that of CC14, where it must stop. The error first names the remedy
that repeats no effect: delete the recorded ranges.

**Tests.** `TestSinkContinuesAfterAGapThatAnEarlierReleaseSkipped`. `operator/upgraded_sink_rejects_own_rows` shows what remains, and the fix with `--control`.

## Resolution

Fixed with [history IDs](../history-ids.md): the sink's acknowledged offset in the cell replaces the comparison of a row. The script passed with 05b570c. A sink of that release that never acknowledged the gap still gets the error.

**Tests.** `TestSinkContinuesAtTheOffsetOfAnEarlierRelease` replaces the script and the earlier test.
