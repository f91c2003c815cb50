# NAE4: a paused shard of the next stage blocks the slots of Go workers (open)

- **Found by** the tester of [NAE2's fix](NAE2-paused-leader-blocks-slots.md).
- **Symptom:** The dispatcher of the second stage gets SIGSTOP while a worker of the first runs 16 requests with outputs of 250 KB. 15 or 16 of its 16 slots then stand still for 4 to 5 s.
  Meanwhile 70 to 100% of a reserved stream that uses only the first stage is refused, and 15 or 16 of the 16 requests are late. That showed in all of four runs, and on 2752578e.
  With `AsyncResults`, or with outputs of 10 bytes, every request is on time.
- **Cause:** `sendResult` forwards outputs to the next stage's shard with a blocking write. Once the socket is full, each slot that forwards there waits until the link times out, although the standby has taken over.
- **Next attempt:** Copy and queue the outputs as for a leader, which is what `AsyncResults` amounts to. Measure the copy first, since it is on the path of every forwarded output.
- **Test:** `TestNextShardThatDoesNotReadBlocksNoSlot`, an expected failure.
