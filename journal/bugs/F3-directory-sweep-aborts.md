# F3: a directory store stopped removing objects under steady uploads

**Found by.** The connectors tester (`connectors/directory_sweep_aborts_under_uploads`).

**Symptom.** At 150 uploads/s every sweep failed, and none of 17,250 objects was removed.

**Cause.** fileblob's listing fails if a partial file is renamed during it, and walks the whole tree for each page. The sweep then dropped what it had
listed.

**Fix.** The store walks the directory once, ignores files that vanish and continues after other errors. A sweep processes what it listed before an
error.

**Cost and limits.** None.

**Test.** `TestListContinuesAfterAPartialFileIsRenamed`.
