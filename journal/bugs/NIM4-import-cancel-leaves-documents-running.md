# NIM4: `import cancel` succeeded, and documents started afterwards

**Found by.** The tester of the fixes of the import.

**Symptom.** After a kill and the deletion of the files, hundreds ran. After an early `--resubmit changed`, all did. The fixes of FOL1 and USR2 caused it.

**Cause.** A document in doubt is identified by its file. A resubmission forgot the ID of an unfinished request.

**Fix.** The cancel fails while such a key has an unfinished request, and says what to do. A document is resubmitted only after its request has finished.

**Tests.** `TestCancelReachesOrReportsEveryUnfinishedRequest`.

**Rejected.** Cancelling those keys regardless is FOL1 again: the lost answer may have been a conflict with another import's backlog.
