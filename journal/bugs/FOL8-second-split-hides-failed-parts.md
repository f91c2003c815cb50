# FOL8: after a second split, a request that has lost a part reports `failed: 0`

**Found by.** The follow-up tester.

**Symptom.** The result lacked an attachment, but `parts` described only the pages.

**Cause.** Each join replaced the counts.

**Fix.** Each join adds to them, once, in the record that ends its split.

**Cost.** `total` no longer equals the part count of the last split.

**Tests.** `TestSplitRequestsKeepTheirPromisesAcrossStageChanges`.
