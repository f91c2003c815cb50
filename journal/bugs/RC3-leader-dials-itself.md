# RC3: the leader dialed its own address

**Found** as a lead of the tester of the operator's tools. If a leader cannot reach its recorded address, as behind NAT, `--safe-to-stop` counted it as down, and no feature level could rise.

**Cause.** Both checks asked every member over the network.

**Fix.** The leader reads its own greeting from memory.

**Cost.** None.

**Test.** `TestLeaderDoesNotDialItsOwnAddress`.
