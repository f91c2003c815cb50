# OPS4: a restore made most of a large backlog impossible to retry

**Found by.** The operations tester, with a backlog of 90 MB on disks of 256 MiB.

**Symptom.** 499 to 544 of 900 requests failed at the restore as `not_kept`.

**Cause.** A backlog may take half of the free space, but its failures were kept only up to a fifth, although each frees as much as it takes.

**Fix and cost.** Those of [KN16](KN16-failures-beyond-the-share-are-dropped.md). The restored stream refuses new requests until enough of those failures have been retried.

**Test.** `TestEveryFailureOfARestoredBacklogCanBeRetried`.
