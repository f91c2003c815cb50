# NDI1: the kept failures of a backlog filled the disk

**Found by.** The tester of the fixes to disks. [KN16's fix](KN16-failures-beyond-the-share-are-dropped.md) had caused it.

**Symptom.** A backlog failed at its second stage with `keep_failed`. A reserved stream then got `storage_full`, and so did the retries.

**Cause.** The prediction of a backlog's growth took each payload for freed, although a kept failure keeps it beside its input.

**Fix.** The prediction uses the mean size of recent kept failures, so the backlog waits while twice the reserve is free.

**Tests.** `TestKeptPayloadCountsAsTheGrowthOfAQueue`.

**Failed attempt.** Adding the payload to the sample of outputs changed nothing, since a failure is never a stream's first sample. The script passed all the same, because NPA2's limit dropped 242 of 1,215 failures.
