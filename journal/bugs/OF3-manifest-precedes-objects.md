# OF3: a killed backup left its manifest without the objects

**Found by** the tester of the operator's tools, who killed the command as soon as `manifest.json` appeared in an existing directory. The restore failed.

**Cause.** Entries were moved in the order of their names, and `objects` follows `manifest.json`.

**Fix.** The manifest is moved last, at no cost.

**Test.** `TestManifestAppearsOnlyAfterEveryOtherEntry`.
