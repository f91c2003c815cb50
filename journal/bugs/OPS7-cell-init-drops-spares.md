# OPS7: `cell init` dropped spares, which then could not restart

- **Found by** the operations tester.
- **Symptom:** Spares that only `topology.json` listed were missing from the new file. Those that had become members exited at their restart.
- **Cause:** The command took the spares from the cluster file alone.
- **Fix:** Each leader reports the spares of its topology file. The command adds those, and the members that were spares, unless the cluster file uses their name or address.
- **Tests:** `TestCellInitKeepsASpareThatOnlyTheTopologyLists` and `TestNewTopologyKeepsTheSparesThatTheClusterFileLacks` replace the script.
- **Cost:** The field `CellStatus.listed_spares`. Retiring a spare takes an edit of `topology.json`, also when a cell is added.
