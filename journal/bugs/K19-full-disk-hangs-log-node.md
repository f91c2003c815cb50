# K19: a full disk hung a log node

**Found by.** A review of the journal; reproduced by the tester of known issues (`known/full_disk_hangs_log_node`).

**Symptom.** The node closed its listener, used a core, logged nothing and ignored SIGTERM.

**Cause.** Closing the ledger waited for a compaction that could not be cancelled, and that waited for a flush which Pebble retries without limit.

**Fix.** An error from Pebble cancels the compaction. An ordinary stop still does not, because a cancellation can make Pebble panic.

**Cost and limits.** A node whose disk has already failed may, rarely, end with that panic instead of the error.

**Test.** `TestLedgerClosesWhileACompactionWaitsForAFullDisk`.
