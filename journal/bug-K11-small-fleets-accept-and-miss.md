# K11: small fleets accepted and missed

Found by the property test. Over 1% of the accepted requests were late in 43% of generated workloads.

- **Cause.** Traces showed the misses at the start of spikes, before any refusal, with a loose class at 70% to 90% of its limit. Queues are ordered by deadline, so all tighter classes were late with it. The limit used the whole slack, and assumed that 40% of the tighter traffic would end. The single causes A3, A10 and A14 changed almost nothing here.
- **Fix.** A backlog may fill 70% of the time, and the tighter traffic is expected to continue. On 20 tuning workloads, failures of `on-time` fell from 13 to 3, and the on-time share of all requests on small fleets rose from 72% to 76%. [Admission](../docs/admission.md#properties) has the unseen ones.
- **Failed attempts.** Adding the late work to each backlog, ending the exemption of reserved requests, and dividing unexplained work by rates gained nothing. A share of 55% failed on 2 instead of 6, but `free` failed on 12 instead of 8. Rates over 0.2 s gained one workload, and caused refusals at a cold start.
- **Cost.** `free` failed on 9 of the 20 instead of 6, and `varied-55` needs 7 replicas instead of 6. The reference holds at 610 in the simulator, with no refusal. An unreserved burst that needs over 70% of its slack is partly refused.
- **Tests.** `TestSmallFleetsRefuseSpikesInTime`.

## Two further causes

- **Work upstream was forgotten.** A backlog decayed to the reported queues, which omitted an earlier stage unless all of its routes led on. The estimate now keeps that work. A flood on `varied-30` has 41 late requests instead of 3,504. `TestBacklogKeepsWorkThatWaitsAtAStageOfSeveralRoutes` shows it.
- **Deferrals had no bound.** On `varied-59`, accepted bursts were late behind a queue of a third of their deadline. A deferral is now at most a quarter of the deadline, or half for surplus. The mean late share of 20 tuning workloads fell from 0.40% to 0.31%, with the same failures of `isolated`. `TestDeferredBurstIsOnTimeWhileReservedRequestsHaveSlack` shows it.
- **Remains.** `on-time` holds on 175 of the 200 unseen workloads instead of 170. `varied-24` is late in a spike of 200 ms, in which a stage's queue holds twice the work that its backlogs show. `varied-53` admits for 100 ms after it has lost its only worker.
