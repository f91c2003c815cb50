# RB4: during an upgrade, a directory store without objects takes no write

**Found by** the tester of the recovery fixes: with a leader of 05b570c, uploads were refused and a large output ended as `effect_unknown`.

**Cause.** In CB4's first fix only a leader created the cluster's directory, and one of 05b570c never does. I had recorded that as a cost, although upgrades may run in any order.

**Fix.** The first write creates the directory again. A leader that sees it logs `MinUploadIndex` 1, and tells the gateways with each grant and the workers with each batch; only then do they refuse to create it.

**Test.** `TestClusterThatRestartsWithoutItsMountWritesNothingToTheMountPoint`, and the write in `TestObjectStoreOfTheBatchNeedsNoLogNode`.
