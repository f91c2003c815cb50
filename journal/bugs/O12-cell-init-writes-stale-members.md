# O12: cell init wrote a replaced member into the topology

**Found by.** The operator tester (`operator/cell_init_drops_replaced_member`).

**Symptom.** The replacement exited at its next restart.

**Cause.** The command copied the members from the cluster file, which `member replace` does not edit.

**Fix.** It refuses a file that lacks a present member.

**Cost and limits.** The cluster file has to be updated first.

**Test.** `TestCellInitChecksTheMembersAndCanFollowARegistrationOfEmptyNodes`.
