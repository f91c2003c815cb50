# USR5: an import into a new cluster at the same location submitted nothing

**Found by.** The tester who followed the user documentation.

**Symptom.** "20 of 20 succeeded", and none had run.

**Cause.** A cluster was known by its path or URL.

**Fix.** An import belongs to a cluster ID. Another cluster gets a new import, and the subcommands refuse it.

**Tests.** `TestImportReportsSuccessOnlyForContentThatHasRunOnce`, `TestImportContinuesTheStateOfTheLastReleaseAndKnowsItsCluster`.

**Cost.** See [import-identity.md](../import-identity.md).
