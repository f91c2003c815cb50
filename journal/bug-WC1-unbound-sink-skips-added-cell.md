# WC1: after `sink unbind`, a restored dump silently lacked an added cell's effects

**Found by** the tester of CC8's fix, with a dump from before `vireo cell add`.

**Cause.** That fix took a missing offset of one cell for a new database, and so began at the sink's acknowledgement.

**Fix.** A table is new only if it has no offset of any cell. The adopted offset is also stored before the sink is bound, so a first start that fails, or a
second process, no longer sends the table to the feed's start.

**Cost and limit.** One query per start. If a sink dies between the offsets of two cells, the second cell's feed is copied from its start, which loses nothing.

**Tests.** `TestUnboundSinkCopiesTheWholeFeedOfACellThatItsTableLacks`, `TestUnboundSinkContinuesFromItsOffsetInAnEmptyDatabase`.
