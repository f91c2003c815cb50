# NAE2: a paused or cut-off leader blocked the slots of Go workers

- **Found by** the tester of the speed changes.
- **Symptom:** With outputs of 250 KB and round trips of 4 ms, 8 to 15 of 16 slots stood still for 3 to 4.5 s after a leader's pause. Up to 93% of a reserved stream was refused while the new leader served.
  The release did so at a deadline of 210 ms. The [wider range of direct reports](../checkpoint-path.md) extended it to 300 ms.
- **Cause:** A slot wrote the leader's copy of a report with a blocking write, before the result for its shard. It blocked once the socket was full, until the link timed out.
- **Fix:** The slot copies the outputs and effects, since a handler may reuse its buffers, and leaves to the link's goroutine what the socket does not take at once.
- **Test:** `TestLeaderThatDoesNotReadBlocksNoSlot`. The tester's script passes at both deadlines, and with a pause alone.
- **Cost:** One copy of each directly reported output. The copies for a silent leader stay in memory until its link times out, within the link's limit.
- **The same elsewhere:** The writes to a slot's own shard and to the next stage's shard could block too: [NAE4](NAE4-paused-next-shard-blocks-slots.md).
