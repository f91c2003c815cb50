# BKG8: a running import let outcomes expire unread

**Found by.** The tester of background streams.

**Symptom.** 500 documents with an earlier deadline finished behind 6,000 waiting ones, and were reported as `expired`.

**Cause.** It waited for 2,048 documents at a time, in their order.

**Fix.** It also reads 256 others each second in random order, and all of them for as long as that finds outcomes.

**Tests.** `TestOutcomesBehindTheAwaitedDocumentsAreReadBeforeTheyExpire`.

**Cost.** 256 reads/s while over 2,048 documents wait. A single document that overtakes ten million is found within 11 h.

**Rejected.** Ordering the reads by due time misses documents that a handler defers.
