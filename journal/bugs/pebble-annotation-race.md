# The race detector can stop a test for a race inside Pebble (open)

**Found by.** One full run of CI at a load average of 300, in `TestEveryFailureOfARestoredBacklogCanBeRetried`.

**Cause.** In Pebble 2.1.7, the newest release, `EstimateDiskUsage` appends to a B-tree node's cached annotations, which copies them, while the compaction picker stores into one without that lock.
By reading, the copy can lose or mix a cached estimate, and no stored data depends on it.

**Not fixed.** `SSTables` with a key range avoids the annotations, but lists every table in each call, and the ledger calls once for each stream with kept failures. That would make a persist slow with thousands of streams, as in LIM6.

**Next attempt.** List the tables once, and divide each among the streams that it covers. No test shows the race reliably.
