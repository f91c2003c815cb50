# USR6: a moved source ran twice

**Found by.** The tester who followed the user documentation.

**Symptom.** `resume` rejected every file, and the command with the new path ran 32 of 100 documents again.

**Cause.** The import's ID was a hash of the path.

**Fix.** The command with the new path recognizes the import by its content if the former path is gone or empty.

**Tests.** `TestImportReportsSuccessOnlyForContentThatHasRunOnce`.

**Cost.** See [import-identity.md](../import-identity.md).
