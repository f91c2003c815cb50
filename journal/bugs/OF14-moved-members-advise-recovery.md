# OF14: members whose addresses had all changed advised only `recover`

**Found by** the operator tester. Three intact disks at new addresses elected no leader, and the only advice was a command that can lose data.

**Cause.** Members dial the addresses in the log. One member at its recorded address is enough, but nothing said so.

**Fix.** The wait reason names an absent member's recorded address if `topology.json` has another. Moving all members at once was never a procedure, and still elects no leader; operations.md says to move one at a time.

**Rejected.** Dialing the topology's address while the cell has no leader. During a replacement under the same name, that address leads to an empty node instead of the voter.

**Cost.** None.

**Test.** `TestWaitReasonNamesTheRecordedAddressOfAMovedMember`.
