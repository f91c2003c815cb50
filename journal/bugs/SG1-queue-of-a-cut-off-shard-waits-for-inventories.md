# SG1: the queue of a shard that lost its workers waited for two periodic inventories

- **Found by** seed 17966 of `TestSlotsUnderFaults`, as `no_progress`. Slots are not the cause.
- **Symptom:** After a partition between the active shard and its workers, the stage moved at 1.55 s. The queued requests ended only at 2.29 s, and the bound is 2 s.
- **Cause:** A shard that is cut off from its workers and has no link to the better shard yet leaves its queue to an inventory. The leader took those every 500 ms, and a loss needs two.
- **Fix:** A roster in which an active shard with a queue is not well linked, while another shard is, restarts the inventory. The requests now end at about 1.7 s.
- **Rejected:** An inventory after every change of the roster. It also fixes the seed, but an inventory takes time for each request of a backlog, and rosters change in every planned handover.
- **Test:** `TestQueueOfAShardWithoutWorkersIsResentPromptly`.
