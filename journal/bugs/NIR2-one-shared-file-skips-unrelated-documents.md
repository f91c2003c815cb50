# NIR2: one identical file made an import skip 100 different ones

**Found by.** The tester of NLS1's fix, which caused it. With the release's records and one command, it is older.

**Symptom.** None of 100 files that had the names of a deleted source's ran. They were `changed`, or with the records of release 2752578e "151 of 151 succeeded".

**Cause.** A sample, or one copied record, decided for all shared keys. A record without a fingerprint was never compared.

**Fix.** A record is copied only to a document that has its digest. The shared keys only decide whether to compare. An import with a sent record that has no fingerprint is not continued from another path.

**Test.** `TestOneIdenticalFileDoesNotStandForOthers`.

**Cost.** The shared files are read before the first submission, not after the last. Documents that the release sent run again after a move, as they do in the release.

**Rejected.** Comparing without a majority of shared keys. A recurring row whose payload is a reference would never run again.
