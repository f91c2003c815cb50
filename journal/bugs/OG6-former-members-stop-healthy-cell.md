# OG6: former members stopped a healthy cell

**Found by.** The operator tester of history IDs.

**Symptom.** Former members that reached a healthy cell, but not the recovered node, got shard roles there. Once a host of the healthy cell was killed, a stage had only those shards, which
workers refuse. That cell completed nothing for over 8 s, and to the end of the run if the former members were cell 0's, and so had a coordinator. Without them it served throughout.

**Cause.** Only callers checked the history, and here the former members are the callers. The earlier trial had no further fault, so each stage kept a shard that worked.

**Fix.** A log node's host states its identity in the handshake. Leaders and hosts refuse one of another history, and close its link when their topology changes.

**Cost and limits.** One timer for each such link. A dedicated dispatcher with the former `topology.json` is not recognized.

**Test.** `TestFormerMembersDispatchNoStageOfAnotherCell`. Its first version failed once: it started the former members 0.3 s after the file was written,
before the healthy nodes had read it. It now waits for the documented 2 s.
