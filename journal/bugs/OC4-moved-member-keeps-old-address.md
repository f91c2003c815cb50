# OC4: a log node that moved under its name kept its old address

**Found by** the tester of the operator's tools: `member replace` failed, and `--safe-to-stop` and feature levels were then blocked.

**Cause.** A node rejoins by its name alone, and nothing could change a member's address.

**Fix.** `member replace NAME NAME ADDRESS` commits a membership with the new address. No Raft ID changes, so earlier builds apply it too. The node must answer
there first, because a mistyped address would cut off a voter. The command also repairs a cell that is already in this state.

**Rejected.** Recording the address that a node reports: a stale `topology.json` would change the membership. Transferring the leadership if the old process leads:
the command polls, so a mistake would cause elections without end. It asks to stop that process instead.

**Cost.** None. The leader must run this release.

**Test.** `TestMemberMovesToAnotherAddressUnderItsName`.
