# LIM6: with thousands of outcome feeds, a persist took quadratic time

**Found by** the tester of limits. With 9,900 feeds a state file was 42 s old, and another stream's expired result stayed on disk for 58 s instead of 10.

**Cause.** The persister opened an iterator after each feed's range deletions, for which Pebble fragments all range deletions of the memtable again.

**Fix.** It reads first, and writes all deletions in one batch.

**Cost.** None.

**Test.** `TestDeletionFromManyFeedsTakesLinearWork`, which allocated 1.6 GB for 2,000 feeds.
