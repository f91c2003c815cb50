# O10: two old members ran on as a second cell after a recovery

**Found by.** The operator tester (`operator/recover_leaves_old_majority_running`).

**Symptom.** There were two leaders for good, and accepted requests vanished.

**Cause.** Generations were compared only in reports, which only a node without a leader sent.

**Fix.** A leader sends its report to each member that does not follow it, so the older generation stops as soon as the two meet.

**Failed attempts.** A check of the generation in the handshake would block the very report that stops the old members. The further messages also made
`TestCheckersCatchAnOldDiskThatIsVouchedFor` fail. It had depended on its seed: for 10 of 60, with and without the fix, a heartbeat in flight exposed the
old disk. It now lets those arrive first, and then detects the loss for all 60.

**Cost and limits.** An old majority still serves while it cannot reach any recovered node.

**Test.** `TestOldMajorityWithItsOwnLeaderStopsAfterAForcedRecovery`.

**Why that stays open.** Take two executions in which all three members stop, and two of them and a gateway start again. In one the third stays down, and the
two must serve. In the other it was recovered meanwhile, and they must not. Their disks and every message that they receive are the same, so no default is right in both. Only a third party can tell them apart:

- A gateway that has seen the recovered node does remember its term: without the script's restart of the gateway, the read gets `unavailable`. But it has no disk.
- `vireo recover` could demand that the others confirm their retirement. It exists for members that cannot answer.
- The object store has a marker of the generation, at which the old leader could stop. Many clusters have no store, a partition can hide it too, and a
  rehearsal of `recover` on a copy that shares the store would stop production.

No timeout helps. The two must serve within some time T in the first execution, and the second can keep the recovered node cut off for longer than T.
Nor can the recovered node wait for them: to it, that execution equals the one in which their disks are lost, where it must serve.

## Resolution

Fixed by [history IDs](../history-ids.md): nodes talk only to the history in their topology, which the operator distributes. Former members with former gateways remain an exact limit.

**Tests.** `TestRestartedGatewayRefusesTheMembersThatARecoveryGaveUp` replaces the script.
