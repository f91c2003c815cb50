# HC2: one large result stopped a backlog that fitted

**Found.** By the core tester: 1,501 requests that needed 5 MiB made no progress, with 363 MiB free.

**Cause.** The stages paused by a mean of few outputs times the backlog, and a paused backlog could not correct the mean.

**Fix.** The pause is gone. The leader decides when it has the output in hand. [HC1](HC1-outputs-overrun-disk.md) has the attempts and the cost.

**Test.** `TestLeaderLogsOnlyTheOutputsThatFitOnDisk`.
