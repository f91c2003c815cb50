# The test of the summaries' erasure counted a tombstone as data

**Found by.** A full run of CI.

**Symptom.** `TestRetriedFailureIsListedForItsCallUntilItExpires` found 794 bytes after the erasure in about 4% of the runs under load.

**Cause.** The test runs an eraser beside the ledger's own. If both see expired keys, the later one writes a second range tombstone, which Pebble moves to the last level in a table of its own.
All five inspected failures had that table, with one entry and no key. The product has one eraser, and no summary stayed.

**Fix.** The test requires that no table of the range holds a key, after one call. It fails without the deletion and without the compaction, and passed 480 runs under load.

**Failed attempt.** Repeating the call until the size was zero hid most failures and turned the rest into a hang, since compacting such a table again changes nothing.
