# SDK9b: an early expiry deleted unexpired outcomes from a feed, and reading them stopped every log node

**Found by** a developer, with the script of [SDK9](SDK9-feed-cursor-exceeds-header-limit.md) on a busy machine, once its reader got past the first page. Two leaders in turn exited with "the store is corrupt".

**Cause.** Deletion assumed that the outcomes of one log entry expire together. A request with a first-sent time ahead of the clock keeps its former retention, so an expired range can start inside a block. Deleting or trimming that block took the outcomes before the range with it. A page also ran on into the range.

**Fix.** A block is split into its kept runs at both ends of a removed range. Outcomes that an earlier release has deleted in this way are reported to readers as expired, and no longer stop the node.

**Cost.** One more seek for each removed range. A block that is missing just before an expired range is taken for such a deletion.

**Test.** `TestOutcomesThatShareABlockWithExpiredOnesAreKept`, `TestOutcomesThatAnEarlierReleaseHasDeletedAreReadAsExpired`.
