# WC3: a wiped member ended a recovered cell's wait for added cells

**Found by** the tester of the fix of VC4: with the wiped members started first, keys of an added cell ran twice.

**Cause.** That fix lets a member that has run for 5 s vouch for its list. A wiped one had spent them before the cell existed again.

**Fix.** The 5 s begin once the member has a log.

**Test.** `TestMemberWithoutALogDoesNotVouchForTheAddedCells`.
