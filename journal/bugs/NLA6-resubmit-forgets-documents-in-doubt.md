# NLA6: `--resubmit changed` hid documents in doubt from a cancel

**Found by.** The tester of the later fixes.

**Symptom.** Hundreds ran after a cancel that had succeeded. It is the rest of NIM4.

**Cause.** Only an accepted document was checked for an unfinished request. `--resubmit unknown` had the same mistake.

**Fix.** Both leave a document in doubt while its key may have an unfinished request.

**Tests.** `TestResubmissionKeepsADocumentInDoubtWhoseRequestIsUnfinished`.

**Cost.** One read for each such document.
