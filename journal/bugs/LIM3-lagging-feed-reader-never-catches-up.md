# LIM3: an HTTP feed reader that had once fallen behind never caught up

**Found by** the tester of limits. After a pause of 15 s, a reader of eight cells got 2,000 of 4,000 outcomes/s, and then 410.

**Cause.** Each call read 1 MiB from every cell, whatever its `limit`, and discarded the rest.

**Fix.** The cells share the page's count and size. If at most half of them have more records, those are read once more with larger shares.

**Cost.** A page of an uneven backlog takes a second round trip, or is up to half empty. `ReadFeedRequest` has new fields.

**Test.** `TestPageOfABacklogReadsLittleMoreThanItsLimit`, `TestLeaderLimitsAPageAsItsReaderAsks`.
