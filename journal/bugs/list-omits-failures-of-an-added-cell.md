# A list of failures omitted an added cell

- **Found by** reading, after `vireo requests list` had once printed no failure where there were some. That run left no record, so this may not be its cause.
- **Cause:** A scan ended at the last cell that its gateway knew to be active. A gateway that had not heard of an addition, or whose cell had lost it in a recovery, took a part of the list for all of it.
- **Fix:** Each cell's page has the number of cells that may own keys. A gateway that knows fewer answers `unavailable`, which the SDK repeats.
- **Ruled out by reading:** A stale leader or store. Each page waits for a commit and for the ledger's writer.
- **Test:** `TestBackupIncludesACellWhoseAdditionARecoveryHasLost`.
