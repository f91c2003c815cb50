# NIS1: a pause undid the resubmission of copied records

**Found by.** The tester of NIR1's fix.

**Symptom.** After a pause during `--resubmit expired`, `resume` ran 0 of 100 documents.

**Cause.** `copyMovedRecords` took the pending documents for new ones, and copied the earlier import's records back.

**Fix.** A record keeps the time of its resubmission, and only a record that was sent later can replace it.

**Tests.** `TestInterruptedResubmissionOfCopiedRecordsContinues`.

**Cost.** The last 8 spare bytes of a record.
