# NLA9: a manifest of three rows adopted an import of 200

**Found by.** The tester of the later fixes.

**Symptom.** Its cancel ended the other 198. The fix of NIM3 caused it.

**Cause.** A majority of the smaller side sufficed, so that a pruned source would not run twice.

**Fix.** A source continues an import only with most of that import's keys. A smaller part becomes a new import with a copy of the shared records, so neither case needs a guess.

**Tests.** `TestCancelOfASmallManifestSparesTheImportThatHadItsRows`, and `TestSourceHasMovedOnlyIfMostOfItsKeysAreShared` for the pruned source.

**Cost.** A source that has moved and lost most of its files gets a new ID, and the earlier import keeps its hold.
