# USR2: new documents under old keys were reported as succeeded

**Found by.** The tester who followed the user documentation, and as PUB6 the tester of the public interfaces.

**Symptom.** A manifest was exported again with other paths under the same keys. None ran, and the command exited with 0.

**Cause.** The merge compared only keys.

**Fix.** Each run ends by comparing the source with the digests of what was sent. A difference is the failure `changed`.

**Tests.** `TestImportReportsSuccessOnlyForContentThatHasRunOnce`.

**Cost.** See [import-identity.md](../import-identity.md).
