# BKG10: a truncated table stopped its node without naming the file

**Found by.** The background tester.

**Symptom.** The node exited with `look up keys: EOF`.

**Cause.** Pebble returns a short read of an open table as a bare `io.EOF`, and not as corruption.

**Fix.** The file system that Pebble reads through names the table, which covers the feeds and the kept failures too.

**Cost.** None.

**Test.** `TestReadOfATruncatedTableNamesIt`.
