# KN59: a pause of the platform got whole streams refused as if their documents hung

- **Found** in a traced run of `reference` on VMs. Its dispatchers fell behind by up to 1.4 s during a cold start. Every request of the largest stream was still refused 4 s after the others were on time again.
  That run did not log the causes of refusals. The simulator shows the same pattern after a pause of a third of the workers for 0.3 s, or a delay of 60 ms on their links.
- **Cause:** A hedge that is overdue too restricts its stream. When many workers are slow, that happens to any stream. A restricted stream shares no batch and gets only its share of a busy pool, so its queue became late.
  That blocked the stream, and kept the restriction after every worker had answered.
- **Fix:** A restriction blocks its stream, or outlasts its overdue batches, only with evidence against a document: an exit, a pause, a failed attempt, or a worker that answers pings for 0.5 s without a result.
- **Test:** `TestPauseOfWorkersBlocksNoStreamAndItsRestrictionEndsWithIt`. In the simulator's two cases, the refusals for failures fell from 2,417 and 6,847 to 0.
- **Cost:** For the first 0.5 s of a hang, the stream's queue counts as an ordinary backlog.
- **Remaining:** A round trip of 0.6 s can still look like such evidence: 2,949 refusals instead of 16,612.
