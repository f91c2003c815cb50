# OF12: a gateway or dispatcher that missed every member's replacement stayed disconnected

**Found by** the operator tester. A gateway was paused while all three log nodes moved, and then answered `unavailable` until its restart.

**Cause.** It read `topology.json` once, and learned of new members only from the previous ones.

**Fix.** While a `MemberSet` has no link, it rereads the file every second and dials those addresses too. The next leader's list replaces them. A set with a link behaves as before.

**Cost and limits.** One file read per second and unreachable cell. A replaced node that still runs, against the procedure, keeps the set from reading the file.

**Test.** `TestMemberSetWithoutALinkDialsTheReloadedAddresses`.
