# S8: a gateway that missed a replacement never found the new leader

**Found by.** The storage tester (`storage/gateway_never_finds_new_leader`).

**Symptom.** Every call through it was `unavailable`, in a healthy cell.

**Cause.** Only a leader announced the members.

**Fix.** Followers announce them too. Their lists only add addresses.

**Cost and limits.** None.

**Test.** `TestEveryMemberAnnouncesTheAddressesOfItsCell`.
