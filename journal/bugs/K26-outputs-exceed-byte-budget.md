# K26: the outputs of accepted requests exceeded the byte budget

**Found.** It was a stated limit of the guarantees. A fixer's script showed it: 5,000 small documents were accepted, and then a fast stage returned 250 KiB for each before a slow one.

**Cause.** Only admission applied the budget, with the sizes that it had seen so far. Nothing limited the queues of the shards or the checkpoints.

**Fix.** The outputs of one stream at one stage may take eight times the free budget. A shard drops an unlogged output above that, and the leader drops a checkpoint or denies an intent.
Inventories carry the sizes of the queues, and send a request again once its queue is at half of the limit. Meanwhile its stream is refused, or new requests would keep the queue full.

**Rejected.** Pausing the earlier stages stops every stream. One limit for a whole stream deadlocks: its checkpoints hold the memory that the next stage's outputs need.
Reserving 256 KiB at admission allows only 4,096 requests. Sending again by the free memory alone lets one stalled stream starve the others.

**Cost.** The stages since the last checkpoint run again for each dropped output, and once more after a failover. If payloads fill the budget, outputs may add a quarter.
Two new fields, `Probe.max_queue_bytes` and `Inventory.output_queues`; a shard or a leader of an older build applies no limit.

**Tests.** `TestCheckpointsStayWithinTheByteBudget`, `TestHostDropsOnlyLargeUnloggedOutputsOfAFullQueue`, `TestRequestOfADroppedOutputWaitsForItsQueue`, `TestFullByteBudgetUnderFaults`.
