# HF10: under a leader of 05b570c, a cancel answered `not_found` and cancelled a later request

**Found by** the core tester (`old_leader_cancels_other_request`). The cancel named an expired request whose key had been used again.

**Cause.** That leader ignores `Submission.request_id`. The gateway compared the ID only in the reply, after the cancellation.

**Fix.** If the leader's greeting has no identity, as in that release, the gateway reads the key first, and sends the cancel only if the ID matches. It repeats the read for each such leader.

**Cost and limits.** One more round trip per cancel, only under an older leader. The two steps are not atomic: a delay of more than the `retention` between them can still cancel a later request, which only the leader could prevent.

**Test.** `TestOlderLeaderGetsOnlyACancelWhoseIDMatches`.

**Deleted** with wire version 4, which keeps nodes of 05b570c out of the cluster.
