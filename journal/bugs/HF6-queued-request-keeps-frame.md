# HF6: a queued request kept a whole batch result in memory

- **Found by** the tester of the core.
- **Symptom:** A backlog of 4 KB kept 1.6 GiB in its dispatcher, because it had shared batches with requests whose outputs were large.
- **Cause:** Decoded fields alias their frame. That holds for an item's input, effects, accept and type, and for a checkpoint's input in the leader.
- **Fix:** A host copies those fields of an item that two inventories have seen, large ones at 4 MiB for each inventory. The leader copies a checkpoint's input. In the tester's script the dispatcher stays at 150 MiB, where it grew to 511 MiB.
- **Rejected:** Copying at every stage costs each request several allocations, although few wait long.
- **Cost:** One copy for each checkpoint and each item that waits. Items that wait for an unreachable shard still keep their frames.
- **Tests:** `TestWaitingItemReleasesTheFrameThatItArrivedIn`, `TestLeaderCopiesTheInputOfACheckpoint`.
