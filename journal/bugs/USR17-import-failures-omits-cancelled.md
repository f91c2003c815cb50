# USR17: `import failures` omitted cancelled documents

**Found by.** The tester who followed the user documentation.

**Symptom.** 75 were cancelled, and the list was empty.

**Cause.** It listed only errors.

**Fix.** It lists every document that has ended without success.

**Tests.** `TestImportSurvivesCrashesAndCanBePausedAndCancelled`.
