# CC8: after `sink unbind`, the PostgreSQL sink failed for good with a new database

**Found by** the clients and connectors tester: three starts in a row ended with "cannot continue without a gap".

**Cause.** A table without an offset began at the feed's start, but the cell keeps effects only from the sink's acknowledged offset. Trimming overtook the copy.

**Fix.** A sink that was unbound begins such a table at its own offset. My first version did so for every sink. That would silently skip effects
after a database's rollback to before its offsets row, so a bound sink still begins at the start.

**Test.** `TestUnboundSinkContinuesFromItsOffsetInAnEmptyDatabase`.
