# SCH3: one stall of a service refused a reserved stream for minutes

**Found.** By the scheduling tester. After a stall of 25 s, an idle fleet refused 77% of bursts at half of the reservation.

**Cause.** Each worker's stalled batch counted as a costly document, and three make a costly mode.

**Fix.** Overdue batches that spent most of their time in one interval without results count as one (`scheduler/shared_stall.go`). One sample adds at most as much to a mode as all others together.

**Tests.** `TestClusterRecoversFromAnEpisode/stall-of-a-service` missed 52% before, and `stall-and-failover` 55%.

**Cost.** Costly documents that take all workers at once are one sample of the mode. They still move the usual cost.

**Failed attempts.** Counting consecutive outliers as one, without a clock. Prefetched batches end between the stalled ones, and a stream of costly documents was learned more slowly.
