# USR1: a past backlog throttled a tight stream for good

**Found.** By the tester of user workflows. After 8 s of an import, an idle fleet accepted 55 to 115 of 400 requests/s of a stream of 250 ms.

**Cause.** The queue waits of the loose class raised the 10% quantile of the delays, which counted as unavoidable. A class with a shorter deadline could then not become the urgent one, and only that one adds samples.

**Fix.** Once the route takes over 3/4 of a stream's deadline, the unavoidable delay is at most the mean transit time, which every class samples and which has no queue wait (`findBaseDelay`). The delay of outcomes had the same mistake, and has the same cap.

**Tests.** `TestClusterRecoversFromAnEpisode/backlog-of-a-loose-stream` missed 72% before. `TestFixedTimeFallsOnceOutcomesAreFastAgain` covers the outcomes' delay.

**Cost.** A request of such a route counts as infeasible somewhat later on a busy fleet.

**Failed attempts.** A new planner has no mean for the outcomes yet, so the cap made its base 0. A cap at all times changed the plans of ordinary loads: a backlog got 61 instead of 67 slots in `TestBacklogUsesTheIdleSlotsAndCostsOtherStreamsLittle`, and the minimum fleet of generated seed 1001 fell from 5 to 3.
