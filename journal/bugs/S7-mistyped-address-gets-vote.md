# S7: a replacement with a mistyped address got the vote

**Found by.** The storage tester (`storage/wrong_address_gets_vote`).

**Symptom.** The command exited with 0, and the address could not be corrected.

**Cause.** The new node caught up over the links that it had dialed itself.

**Fix.** A replacement's reports count only once it has answered at its recorded address.

**Cost and limits.** The leader must be able to dial the new node.

**Test.** `TestReplacementAtAMistypedAddressGetsNoVote`.
