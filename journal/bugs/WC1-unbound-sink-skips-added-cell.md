# WC1: after `sink unbind`, a restored dump silently lacked an added cell's effects

**Found by** the tester of CC8's fix, with a dump from before `vireo cell add`.

**Cause.** That fix took a missing offset of one cell for a new database, and so began at the sink's acknowledgement.

**Fix.** A table is new only if it has no offset of any cell. The adopted offset is also stored before the sink is bound, so a first start that fails, or a
second process, no longer sends the table to the feed's start.

**Cost and limit.** One query per start. A table with the offsets of another cluster is not new either, so it gets the whole feed, each effect once.
It may be a dump from before this cluster's first copy.

**Tests.** `TestUnboundSinkCopiesTheWholeFeedOfACellThatItsTableLacks`, `TestUnboundSinkContinuesFromItsOffsetInAnEmptyDatabase`.
