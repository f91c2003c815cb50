# BKG13: an import that started during an outage exited

**Found by.** The tester of background streams.

**Symptom.** `import resume` exited after 3 s without a gateway.

**Cause.** The first dial was not repeated.

**Fix.** `import` and `resume` repeat it, and say why.

**Tests.** `TestImportWaitsForItsFirstGateway`.
