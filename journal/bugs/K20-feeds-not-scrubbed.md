# K20: the feeds' files were never scrubbed

**Found by.** A review of the documents; reproduced by the tester of known issues (`known/damaged_feed_is_not_scrubbed`).

**Symptom.** A damaged feed table was undetected after an hour.

**Cause.** The scrubber read only record and index files, and skipped missing ones.

**Fix.** It also verifies every block of Pebble's live tables, and reports a missing file that is still listed.

**Cost and limits.** The tables are read at the same 32 MiB/s on average, one table at a time.

**Test.** `TestScrubFindsDamagedAndMissingFilesOfEveryKind`.
