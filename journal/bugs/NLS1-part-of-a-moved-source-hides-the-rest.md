# NLS1: a source ran twice if a small part of it reached the new path first

**Found by.** The tester of the last fixes. NLS2 has the same cause.

**Symptom.** After a trial with 3 rows of a moved source, 197 of 200 expired documents ran again (NLS1). A directory that was moved in two steps repeated 120 of 200 (NLS2). Release 2752578e repeats all 200.

**Cause.** A move was recognized only once, when an import was selected. Since NLA9's fix a small part became an import of its own, and the next run continued that.

**Fix.** Every run looks for the documents that the source has gained in the imports whose source is gone, and copies their records. That replaces the copy at the selection.
An import that has given one part needs no majority for the next. The selection takes the import with the most shared keys, so the whole source continues the original and ends its hold.

**Tests.** `TestMovedSourceRunsOnceInAnyParts` and `TestWholeSourceContinuesItsImportWithWhatATrialHasRun` replace the two scripts, which pass.

**Cost.** A run that adds documents reads the lists of up to 16 imports whose source is gone. Before, only a first run did.

**Failed attempt.** Copying the records of all shared keys caused [NIR2](NIR2-one-shared-file-skips-unrelated-documents.md) and [NIR3](NIR3-gained-rows-inherit-cancellation.md).

**Rejected.** Copying the other records as unlisted. It needs a new stored mark, and misses a first part that consists of new or unsent documents.

**Remains.** Files that leave a source which still exists are not recognized at another path.
