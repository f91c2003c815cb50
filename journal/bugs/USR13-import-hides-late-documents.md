# USR13: an import never reported late documents

**Found by.** The tester who followed the user documentation.

**Symptom.** 22 of 90 were late, and the summary said "90 of 90 succeeded".

**Cause.** `CompletedLate` was dropped.

**Fix.** It is stored, and every summary counts it.

**Tests.** `TestOutcomesBehindTheAwaitedDocumentsAreReadBeforeTheyExpire`.
