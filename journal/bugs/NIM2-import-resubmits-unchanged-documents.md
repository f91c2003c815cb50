# NIM2: `--resubmit changed` ran unchanged documents again

**Found by.** The tester of the fixes of the import.

**Symptom.** After their paths had changed, 19 of 19 ran twice. The fix of USR2 caused it.

**Cause.** The flag acted on provisional marks, which only the end of a run verified.

**Fix.** It verifies them first.

**Tests.** `TestImportReportsSuccessOnlyForContentThatHasRunOnce`, which now renames files.
