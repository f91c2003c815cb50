# FOL9: a file's name was taken for a CSV header

**Found by.** The tester who followed the leads of other reports.

**Symptom.** `File, scanned.pdf` in a list of paths dropped the 30 names above it.

**Cause.** Any line with a separator and a known column was a header.

**Fix.** A line that names a file is none. Outside `.csv` and `.tsv`, a header also needs two known columns, or a row of its width.

**Tests.** `TestNameInAListOfPathsIsNoHeader`.
