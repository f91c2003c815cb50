# LIM4: a gateway's drain ended tens of thousands of waiting calls without an outcome

**Found by** the limits tester, with 300,000 waiting calls of one Go client.

**Cause.** The client moves its accepted calls at once, as reads that wait. The other gateway answered `unknown` to those that queued for 2 s or exceeded 64 MiB, and the client's budget for resends could not repeat them in 30 s.

**Fix.** A read that waits for the outcome counts only as an open call. Its timeout does not run out in the queue while the leader answers lookups, and restarts when it is sent.

**Cost.** Such a read can wait longer than `--commit-timeout` for its first reply.

**Test.** `TestWaitingReadsTimeOutOnlyWhileTheLeaderAnswersNoLookup`.
