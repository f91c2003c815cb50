# AE5: workers that finish together get a fitting burst refused

Found by the tester of the admission fixes, as a regression of the efficiency of K11. Eight idle workers of exactly 500 ms refused 20 of 380 requests that fitted.

- **Cause.** Work is credited when it leaves the queue, before it runs. The bound of 0 on the mean loss discarded that credit, and kept the loss until the next round.
- **Failed attempt.** Letting the mean hold the credit of one batch per worker refused 2 of 380. But a stream's failing documents then cost other streams 1.3% of their reserved traffic on `varied-55`, which failed `TestCostOfAdmissionIsBoundedForSpikesThatBarelyFit`. Reservations matter more than bursts, so the bound stays.
- **Partial fix.** Since [AE1](AE1-flood-refuses-reserved-bursts.md), the reserved stream of that script has no refusal.
- **Fix.** Work that has left the queue is credited as the workers run it, as far as its cost is certain: the mean less 2.33 standard deviations. Random costs do not keep workers synchronous. Without its reservation, the script has 0 of 380 refused instead of 21.
- **Failed attempt.** With the whole mean cost, AC6's script had late requests in four of six runs, against one of six. That may have been noise: in 15 further runs each, the final code had 75 late requests and the code before the fix 81.
- **Cost.** A stall lowers the efficiency up to one batch later. On 66 generated workloads (the quickest of seeds 21001 to 21140), `on-time` fails on the same 4, `isolated` on 12 instead of 14, and `free` on 21 instead of 20. Those figures include the fixes of HF1 and HF3.
- **Test.** `TestSynchronousWorkersLoseEfficiencyOnlyIfTheyAreSlow`.
