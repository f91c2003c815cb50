# O11: a backup by an earlier command restored keys to the wrong cell

**Found by.** The operator tester (`operator/older_backup_command_misplaces_keys`).

**Symptom.** 103 of 200 finished requests read as `not_found`, and ran again.

**Cause.** The earlier command writes no `added_cell_count`, and a restore took its absence for 0.

**Fix.** Opening such a backup counts the added cells in the stored chains, for `vireo restore` and the Helm chart alike, and refuses one that
provably lacks a cell. Refusing earlier commands would have left their existing backups wrong.

**Cost and limits.** None.

**Test.** `TestAddedCellsAreCountedIfTheManifestOmitsThem`.

**Checked** after its script had become obsolete: the test fails if `Open` does not call `readAddedCellCount`.
