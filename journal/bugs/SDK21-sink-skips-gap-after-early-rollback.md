# SDK21: after a rollback to before its tables, the PostgreSQL sink skipped the lost effects

**Found by** the tester of the clients and connectors. The table had 1 of 11 effects, and the sink ran without a warning.

**Cause.** A table without an offset began at the present start of the feed, whatever the sink had acknowledged before.

**Fix.** The cell records where a sink began (`Sink.first_offset`), and such a table begins there. If that offset has left the feed, the sink exits and names the gap. This also covers a dump from before a cell was added.

**Cost.** A new field in the ledger. A sink of an earlier release counts as begun at 0, so after such a rollback it can report a gap that precedes its first start.

**Test.** `TestSinkReportsAGapAfterARollbackToBeforeItsOffset`.
