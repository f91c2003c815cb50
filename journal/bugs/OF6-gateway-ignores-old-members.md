# OF6: running gateways do not return from a discarded recovery

**Found by** the tester of the operator's tools. A gateway that had seen the recovered node lead answered `unavailable` until its restart.

**Cause.** It ignores leaders below the highest term that it has seen, and `recover` raises the term.

**Why that stays open.** The gateway receives the same messages whether the recovered node was discarded or is only unreachable. In the second case the old members are
O10's second cell, and this rule is what keeps the gateway from sending them requests that will be lost. A timeout would trade an outage for lost data.

**Change.** The manual says to restart the other nodes.

**Test.** `operator/gateway_ignores_old_members`, an expected failure. It also checks that a restart of the gateway helps.

## Resolution

Fixed by [history IDs](../history-ids.md): the topology tells a gateway that the recovery was discarded, and it then forgets its highest term.

**Tests.** `TestRunningNodesReturnToTheFormerMembersWithTheirTopology` replaces the script.
