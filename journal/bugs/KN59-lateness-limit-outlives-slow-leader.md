# KN59: the lateness limits of a slow leader passed to its successor

- **Found** in a run of `reference` on VMs. Only tight streams were refused, for 3 s after the leadership had left a slow machine, while almost nothing was late.
- **Cause:** Gateways give a new leader the limits of the last one, so that a failover admits no flood of late requests. They also did so after a planned transfer, which usually removes the cause.
- **Fix:** A gateway drops a cell's limits of single streams when it follows a successor.
- **Test:** `TestSuccessorOfASlowLeaderStartsWithoutItsLimit`.
- **Cost:** A stream that is late for another reason is accepted for about 1 s more after a planned transfer.
- **Failed attempt:** Returning to the rate before the limit after one trial that passes. That saved at most a fifth of these refusals in the simulator, and a stream that is late because of its rate no longer settled.
