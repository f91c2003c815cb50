# LIM8: `cell add` timed out after many token changes

- **Found by** the limits tester.
- **Symptom:** After 1,500 token changes in a cluster of 9,000 streams, the command failed at "copy the settings".
- **Cause:** A log accepted only the next version of the chain, so the new cell committed the whole chain once for each version. A restore did the same for a cell that was behind.
- **Fix:** A copy names the version that it replaces, and may skip versions. Its entry states how many, so the ledger still ignores a chain that was derived from another version.
- **Tests:** `TestNewCellGetsAnyVersionOfTheChainWithOneEntry`, `TestCopyOfAChainSkipsVersions` and `TestChainSkipsOnlyTheVersionsThatItsEntryStates` replace the script.
- **Cost:** The fields `ApplyChainRequest.previous_version` and `LogEntry.skipped_version_count`, which earlier logs lack and do not need.
- **Failed attempt:** Creating the cell with the current version. After a forced recovery of cell 0, that stale chain would outrank later revocations at the gateways.
