# NIR1: a manifest that moved before its files ran twice

**Found by.** The tester of NLS1's fix. Release 2752578e has it too.

**Symptom.** After a run with 0 or 80 of 200 files, the next one repeated all 200.

**Cause.** An absent file counted as a mismatch in the sample, and only new rows were looked up.

**Fix.** Each run, also that of `resume`, compares every unsent document by itself. A file that arrives during the run with the earlier content is rejected, and the next run copies its record.
`Update` no longer copies records, so its repair of an interrupted copy and that test are gone.

**Test.** `TestManifestThatMovesBeforeItsFilesRunsOnce`.

**Cost.** Every run with an unsent document reads the lists of up to 16 imports whose source is gone.
