# NFN1: a delayed release ended a later hold after outages of two cells

- **Found by** the tester of NLT1's fix, in three runs of three, and also before that fix.
- **Symptom:** A hold times out while one cell is down. A release reads `hold_version`, and its `DELETE` is delayed. A second hold starts while the other cell has no leader, and succeeds. The old `DELETE` then ends it.
- **Cause:** Since NOP4's fix, each side of an outage assigns versions. The second hold succeeded because the merged stage was held, under a version that the release had already read.
- **Fix:** A call succeeds in one way only: it reads every cell, and writes the next version to all of them, also if the stage is as requested already. That version exceeds every one that was read before the call.
  A partial change only makes the call take effect sooner. The check that applied the edit to a copy of the merged chain is gone.
- **Test:** `TestCallThatMissedACellOutranksEveryEarlierRead` replaces the script. It also covers a delayed hold, a side with more changes, and a call whose read alone missed a cell.
- **Cost:** One more chain version for a call that is resent or meets an outage. A resent call that arrives between the read and the write of an opposite call makes that one fail with a `conflict`.
- **Rejected:** A random identity for each hold. The merge of two holds keeps one identity, which can be the one that the release has read. The merge would also still need the counter for its order.
