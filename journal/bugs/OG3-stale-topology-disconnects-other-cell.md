# OG3: `recover` spread a topology that lacked another cell's history

**Found by.** The operator tester of history IDs.

**Symptom.** A survivor that was down during another cell's recovery has the earlier `topology.json`. The command extended that file, and told the operator to copy it everywhere. Every node that reads it refuses the healthy cell.

**Fix.** Before any change, the command greets the members of the other cells. It refuses if some of a cell answer, and none has the history that the file names.

**Rejected.** Adopting the announced ID: the nodes that answer may be former members.

**Cost and limits.** A cell that is down or unreachable is not checked. Its nodes exit with both IDs at their next start.

**Test.** `TestRecoverRefusesATopologyWithAnEarlierHistoryOfARunningCell`.
