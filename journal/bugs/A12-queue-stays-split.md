# A12: queue stays split

Found by the admission tester. After a leader's crash, a tight stream was late while a bulk backlog lasted.

- **Cause.** The formerly active shard kept its queue, and so the workers.
- **Fix.** It passes the queue to a better shard after 0.25 s.
- **Cost.** One transfer of the backlog.
- **Tests.** `TestShardThatLosesTheActiveRolePassesItsQueueOn`.
