# SCH12: admission ignored the batch size that a stage's `timeout` allows

**Found.** By the scheduling tester. With a setup of 1 s and a timeout of 2 s, 40% of an accepted burst was late.

**Cause.** The scheduler ends a batch halfway between its setup and the timeout. Admission assumed `max_batch`.

**Fix.** Both use `scheduler.ComputeMaxRunTime`.

**Tests.** `TestBurstIsChargedTheBatchesThatTheTimeoutAllows`, with and without a reservation.

**Cost.** None. The limit of 16 MiB for a batch, and the measured bound of an `at_most_once` stage, are still not counted.

**Open.** With a reservation, 14 and 24% of the first burst were still late on real processes. The young model had 91 ms for an item of 100 ms, so it counted five in a batch of four, and the guarantee keeps a reserve of only 5%. Without one, 4% were.

**A second cause, also open.** In a trace with 33% late, the backlog reached 24 s. The leader takes admitted work that no report shows for an error, and drops a third of it in each 20 ms, from its first moment.
So a burst that lasts longer than one grant is partly forgotten, whatever the `timeout`. `TestBurstThatIsNotReportedYetStaysInTheBacklog` shows it, as an expected failure.

**Failed attempts.** Counting every item that fits on average left 13% late, in batches of 3.9 where 5 barely fitted. Counting one item less changed nothing, and refused requests that fit.
Keeping new work for one grant left 8% late on real processes. Keeping a burst's growth for `loadLag` passed the unit test, but seeds 154 and 118 then missed 9% and 7% on an ample fleet, instead of under 1%.
Their spikes depend on that forgetting. The next attempt is to keep only the work of requests that the first stage's count has not yet included.
