# SCH12: admission ignored the batch size that a stage's `timeout` allows

**Found.** By the scheduling tester. With a setup of 1 s and a timeout of 2 s, 40% of an accepted burst was late.

**Cause.** The scheduler ends a batch halfway between its setup and the timeout. Admission assumed `max_batch`.

**Fix.** Both use `scheduler.ComputeMaxRunTime`.

**Tests.** `TestBurstIsChargedTheBatchesThatTheTimeoutAllows`, with and without a reservation.

**Cost.** None. The limit of 16 MiB for a batch, and the measured bound of an `at_most_once` stage, are still not counted.

**Open.** With a reservation, 14 and 24% of the first burst were still late on real processes. The young model had 91 ms for an item of 100 ms, so it counted five in a batch of four, and the guarantee keeps a reserve of only 5%. Without one, 4% were.

**Failed attempts.** Counting every item that fits on average left 13% late, in batches of 3.9 where 5 barely fitted.
