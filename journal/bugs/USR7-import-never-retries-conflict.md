# USR7: a conflict was never tried again

**Found by.** The tester who followed the user documentation.

**Symptom.** Its message advised `--key-prefix`, which ran the other 18 documents twice.

**Cause.** A conflict was final, although the document had not run.

**Fix.** Each run tries it again. A conflict in answer to a resend keeps the doubt, and is `unknown`.

**Tests.** `TestConflictIsTriedAgainAlone`.
