# OF1: workers did not follow replaced log nodes

**Found by.** The operator tester (`minority_crash_strands_worker`, `worker_loses_replaced_members`).

**Symptom.** After every member had moved, a worker never joined again once its stage's dispatchers crashed, or if its service was down during the moves.

**Cause.** A worker read the log nodes' addresses once. Besides those it knew only the hosts of its last directory.

**Fix.** It rereads `topology.json` every second, and asks those addresses as well as the first ones. It ignores a file that is invalid or of another cluster. Announcing the members in directories would not reach a worker that is disconnected while its service is down.

**Cost and limits.** One small file read per worker and second. A worker whose file is not edited, against the procedure, can still lose the cell.

**Test.** `TestWorkerDialsALogNodeThatTheTopologyListsLater`, `TestReloadAddressesIgnoresAnUnusableTopology`.
