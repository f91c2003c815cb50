# NAE4: a paused shard blocked the slots of Go workers

- **Found by** the tester of [NAE2's fix](NAE2-paused-leader-blocks-slots.md).
- **Symptom:** The dispatcher of the second stage gets SIGSTOP while a worker of the first runs 16 requests with outputs of 250 KB. 15 or 16 of its 16 slots then stood still for 4 to 5 s.
  Meanwhile 70 to 100% of a reserved stream that uses only the first stage was refused. 2752578e does the same.
- **Cause:** `sendResult` wrote to the next stage's shard, and to the slot's own, with a blocking write. Once the socket was full, each slot waited until the link timed out.
- **Fix:** `Link.WriteOrQueue` encodes the message on the slot's goroutine, and waits for the socket for at most 20 ms, or not at all behind queued messages. It blocks only once the link holds 64 MiB for each slot, so a slow network still limits the rate.
- **Rejected:** Never waiting, as for a leader's copy. A handler that keeps every core busy would delay large results, and one that crashes would lose the previous batch's.
- **Tests:** `TestShardThatDoesNotReadBlocksNoSlot`, `TestWriteOrQueueWaitsForASilentPeerInsteadOfOverflowing`.
- **Cost:** One more copy of each result. In `BenchmarkStagePath` on a busy machine, the medians of five runs were equal for small batches, and about 15% higher for results of 256 KiB and 4 MiB. Outputs for a silent shard stay in memory until its link times out.
