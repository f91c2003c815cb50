# FOL1: an import cancelled and reported later requests with its keys

**Found by.** The tester who followed the leads of other reports.

**Symptom.** Cancelling Monday's import cancelled 20 of Tuesday's 20 documents, and its status showed their outcomes.

**Cause.** It read and cancelled by key alone.

**Fix.** It stores each request ID, and passes it as the Go SDK's `Request.RequestID`. A document in doubt is found by its content.

**Tests.** `TestLaterRequestUnderAKeyIsNeitherCancelledNorReported`, `TestImportContinuesTheStateOfTheLastReleaseAndKnowsItsCluster`.

**Cost.** See [import-identity.md](../import-identity.md).
