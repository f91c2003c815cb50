# OF9: `member resume` omitted a member that was being replaced

**Found by.** The operator tester (`resume_omits_replaced_member`).

**Symptom.** After a power loss during a replacement, a bare majority that included the old member could not be resumed.

**Cause.** The command asked only the members in `topology.json`, so the old member's disk was never confirmed.

**Fix.** Each node names the members in its log. If none of the listed nodes leads, `AskMembers` asks the others too.

**Cost and limits.** A new field, `MemberState.member_addresses`, which an older log node leaves empty. The second round takes up to 1 s.

**Test.** `TestMembersThatTheTopologyOmitsAreAsked`.
