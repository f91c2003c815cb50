# WC7: a failed first start after `sink unbind` forgot the offset

**Found by** the tester of CC8's fix. The first start in a new database lacked the `INSERT` privilege, and the second inserted 30 of 30 acknowledged effects.

**Cause.** `RegisterSink` bound the name before the table had its offset, and only an unbound sink's offset is adopted.

**Fix.** That of [WC1](WC1-unbound-sink-skips-added-cell.md) stores the offset before the binding. The tester's script now inserts 0 of 30, also in 12 starts of two sinks at once.

**Cost.** None.

**Test.** `TestUnboundSinkContinuesFromItsOffsetInAnEmptyDatabase`, whose first start fails.
