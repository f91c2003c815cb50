# KN59: after a move, the former shard kept its queue for 250 ms without workers

- **Found** in a trace of `reference` on VMs. Requests of 150 ms waited for 227 to 256 ms until a former shard passed them on.
- **Cause:** Workers leave a shard as soon as it loses its role, and its claims bring back only one or two. It passed its queue on after `handoverDelay`, which keeps two hosts with different rosters from returning items to each other.
- **Fix:** During the first `handoverDelay` after the move, a shard without a worker passes its queue on at once.
- **Test:** `TestFormerShardWithoutWorkersPassesItemsOnAtOnceOnlyJustAfterTheMove`. With simulated steal on another host every 1.5 s, `reference` has 650 late requests in 9 s instead of 1,463.
- **Cost:** If two hosts lose their roles together and each has the other in its roster, items can pass between them for up to 250 ms.
- **Open:** Shards can still move several times in the first second of a cold start.
