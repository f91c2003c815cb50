# OC7: deleting an S3 object needed the permission to read it

**Found by** the tester of the operator's tools, against a mock that denies `HeadObject` as Amazon S3 does without `s3:GetObject`.

**Cause.** The driver's `Delete` first tests whether the object exists, and no option turns that off.

**Fix.** On S3 the store calls `DeleteObject` itself. The drivers for Google and Azure make no such test.

**Cost.** None; a deletion is one call instead of two. It was not run against Amazon S3.

**Test.** `TestDeleteNeedsNoPermissionToRead`.
