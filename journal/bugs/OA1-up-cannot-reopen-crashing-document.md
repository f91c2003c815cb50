# OA1: vireo up could not reopen data with a crashing document

**Found by.** The operator tester (`operator/up_cannot_reopen_with_crashing_document`).

**Symptom.** Every start ended with "ended during startup".

**Cause.** One exit of a service, or three of a worker, failed the start, also if a document in the backlog had caused them.

**Fix.** Exits fail the start only if their stage cannot have run a request.

**Cost and limits.** A broken command of a stage with a backlog is reported only after the start's timeout of 2 minutes. Each exit is logged meanwhile.

**Test.** `TestUpReopensDataWithADocumentThatCrashesItsService`, `TestUpNamesAServiceThatCannotStart`.
