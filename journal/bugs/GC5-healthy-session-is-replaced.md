# GC5: at the end of an outage, the Go SDK replaced a healthy session

**Found.** By the tester of the CC5 fix, which had caused it: 15 and 35 extra attempts for 100 clients and 8 outages.

**Cause.** A successor to the same gateway saw `SERVING` before the current session's next pong, and ended that session.

**Fix.** The successor waits until a ping that the current session sent afterwards is answered with `NO_LEADER`, or that session
drains or has been silent for 1 s. A pong that only arrives later would not do, since it can be older. The tester's script then gives no extra attempt.

**Cost.** A client leaves a leaderless gateway one or two pings, of 40 ms each, later.

**Test.** `TestSuccessorReplacesOnlyASessionThatStaysLeaderless`.
