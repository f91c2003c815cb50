# F1: the PostgreSQL sink misses a rollback while its feed is idle

**Found by** the connectors tester, with `connectors/postgres_sink_misses_rollback`. After a failover to a standby that lacked 20 of 30
effects, the sink reported no lag, and the effects left the feed with their retention.

**Cause.** The sink compared its position with the stored offset only when it had effects to insert.

**Fix.** It also reads the stored offset after each empty page, once a second. Two details mattered:

- `loadOffset` inserted the sink's own position if the row was missing, so a rollback to before the row would have skipped everything. It now inserts the feed's start.
- Its upsert wrote a row version on each call. It now writes only a missing row.

The webhook sink keeps its offset in the cluster, and has no such state.

**Cost.** One transaction without writes per idle cell and second.

**Test.** `TestIdleSinkCopiesAgainWhatTheDatabaseLost`.
