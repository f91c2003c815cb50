# FOL6: a repeated import dropped the pending files of an empty mount point

**Found by.** The tester who followed the leads of other reports.

**Symptom.** 10 of 50 files ran, with "10 of 10 succeeded".

**Cause.** Unlisted documents became `removed`, which no output showed.

**Fix.** A file below an empty or unreadable directory stays pending, and so is rejected in every run. Other removed documents appear in the summary and in `failures`.

**Tests.** `TestPendingFilesOfAnEmptyMountPointFailEveryRun`.

**Rejected.** Failing every removed document would fail an inbox for good after one renamed temporary file. Failing only the first run that misses them lets a restart loop report success.
