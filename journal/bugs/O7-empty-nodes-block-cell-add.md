# O7: one addition of empty nodes blocked every later one

**Found by.** The operator tester (`operator/cell_add_cannot_be_completed`).

**Symptom.** `cell init` refused with "exists already", and nothing could unregister the cell.

**Cause.** The registration only checks that the addresses answer.

**Fix.** `cell init` can be repeated for a registered cell that is not active, has the same addresses and has no leader.

**Cost and limits.** The addresses still cannot change.

**Test.** `TestCellInitChecksTheMembersAndCanFollowARegistrationOfEmptyNodes`.
