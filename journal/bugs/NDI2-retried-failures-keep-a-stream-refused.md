# NDI2: a stream stayed refused after all its failures were retried

**Found by.** The tester of the fixes to disks. [KN16's fix](KN16-failures-beyond-the-share-are-dropped.md) had caused it.

**Symptom.** 22,000 failures with long error messages were retried and succeeded. The stream still got `storage_full`.

**Cause.** A retry's outcome deleted the content, and left the summary, which counts toward the share.

**Fix.** It deletes both. Lists no longer scan retried failures either.

**Tests.** `TestOutcomeOfARetryFreesTheSummaryOfItsFailure`.
