# HB2: after `cell add`, a resend of a stored key got `resend_expired`

**Found.** By the core tester: 5 of 20 resends, after a raised retention or for an old unfinished request, while a read found all 20.

**Cause.** Since the fix of H2 a previous owner tests a resend's age too, and its `resend_expired` ended the call before the owner was asked.

**Fix.** The gateway passes such a call on as a lookup, and gives the error only if the last owner lacks the key too. The same mistake hid the `unavailable` of a cell that
may have lost its fence, both at the leader and at the gateway.

**Rejected.** Testing the fence first, which brings H2 back: only the previous owner knows of earlier increases.

**Test.** `TestResendThatAPreviousOwnerTakesForExpiredOnlyReadsAtTheOwner`.
