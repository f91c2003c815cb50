# OG4: former members kept running beside the recovered cell

**Found by.** The operator tester of history IDs, in a recovery under load. Release 6f4d295 stopped them, so this was a regression.

**Symptom.** Former members with the former `topology.json` reached the recovered node, kept their leader, and did not exit. A gateway with that file could use them as a second cell without limit.

**Cause.** The log node gave Raft the dialer that refuses other histories, so the reports that stop a superseded member were never exchanged. The tests of `raftlog` use a dialer without that check,
and the script of the earlier bug started the former members with the new file, at which they exit at once.

**Fix.** `raftlog.Open` drops the check from its dialer. Reports carry the generation and the history, and are judged by the replica.

**Test.** `TestFormerMembersExitOnceTheyReachTheRecoveredNode`.
