# H7, C7: abandoned waits blocked every call on their key

**Found.** By the history and clients testers. After 1,024 polls that timed out, reads, resends and cancels of the key got 504.

**Cause.** The gateway did not tell the leader of an abandoned call, and the leader tested its limit also for calls that do not wait.

**Fix.** `FromGateway.abandoned_tags` removes waiters, as does the end of their link. The limit applies only to a call that would wait.

**Tests.** `TestOnlyCallsThatStillWaitCountAgainstTheWaiterLimit`.
