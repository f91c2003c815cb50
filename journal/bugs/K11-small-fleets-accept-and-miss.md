# K11: small fleets accepted and missed

Found by the property test. Over 1% of the accepted requests were late in 43% of generated workloads.

- **Cause.** Traces showed the misses at the start of spikes, before any refusal, with a loose class at 70% to 90% of its limit. Queues are ordered by deadline, so all tighter classes were late with it. The limit used the whole slack, and assumed that 40% of the tighter traffic would end. The single causes A3, A10 and A14 changed almost nothing here.
- **Fix.** A backlog may fill 70% of the time, and the tighter traffic is expected to continue. On 20 tuning workloads, failures of `on-time` fell from 13 to 3, and the on-time share of all requests on small fleets rose from 72% to 76%. [Admission](../../docs/admission.md#properties) has the unseen ones.
- **Failed attempts.** Adding the late work to each backlog, ending the exemption of reserved requests, and dividing unexplained work by rates gained nothing. A share of 55% failed on 2 instead of 6, but `free` failed on 12 instead of 8. Rates over 0.2 s gained one workload, and caused refusals at a cold start.
- **Cost.** `free` failed on 9 of the 20 instead of 6, and `varied-55` needs 7 replicas instead of 6. The reference holds at 610 in the simulator, with no refusal. An unreserved burst that needs over 70% of its slack is partly refused.
- **Tests.** `TestSmallFleetsRefuseSpikesInTime`.

## Two further causes

- **Work upstream was forgotten.** A backlog decayed to the reported queues, which omitted an earlier stage unless all of its routes led on. The estimate now keeps that work. A flood on `varied-30` has 41 late requests instead of 3,504. `TestBacklogKeepsWorkThatWaitsAtAStageOfSeveralRoutes` shows it.
- **Deferrals had no bound.** On `varied-59`, accepted bursts were late behind a queue of a third of their deadline. A deferral is now at most a quarter of the deadline, or half for surplus. The mean late share of 20 tuning workloads fell from 0.40% to 0.31%, with the same failures of `isolated`. `TestDeferredBurstIsOnTimeWhileReservedRequestsHaveSlack` shows it.
- **Remains.** `on-time` holds on 175 of the 200 unseen workloads instead of 170. `varied-24` is late in a spike of 200 ms, in which a stage's queue holds twice the work that its backlogs show. `varied-53` admits for 100 ms after it has lost its only worker.

## Lost workers and unmeasured throughput

Seeds 9001 to 9190 were traced. On the 80 of them that were quickest or had failed, failures of `on-time` fell from 14 to 5, with 76.6% of all requests on time before and after.

| cause | fix | late share, by that fix alone |
| --- | --- | --- |
| A stage that had lost its only worker admitted for 300 ms plus a slack | The outage counts at once, four times | Counted once: 4.7% to 1.0% on 9020, 1.9% to 1.0% on 9074. Four times: 2.8% to 0.9% on 9160 |
| Stalls, hedges and small batches made a stage slower than its model | `efficiency.go` measures the work that leaves the queue | 7.5% to under 1% on 9081, and 8.1% to under 1% on 9125, with over 10 points more of all requests on time |
| The reserve ignored the variance of costs | 2.33 standard deviations | None on these; see AC6 |

- **Failed attempts.** One efficiency over 0.3 s for all classes emptied the limit of a 20 s class, and refused 1.2% of a reserved stream beside giant documents. Sampling queues of under a batch cost up to 11 points of goodput. A tolerance of 10% left 8 failures instead of 5. A longer memory gained nothing consistent. Three standard deviations refused 2% of a tight stream in the autoscaler's test.
- **Cost.** A stage without workers refuses a stream after about a fifth of its deadline. A burst soon after a stall gets a shorter backlog.
- **Remains.** Requests in flight when the only worker is lost (9142, 9158). Commit delays against a deadline of 35 ms, without a queue (9113). A spike that is the first use of a stage (9044). Spikes within a deadline of 150 ms (7046).
- **Tests.** `efficiency_test.go`.
- **Unseen seeds.** On 12001 to 12207, `on-time` holds on 188 of 200, `isolated` on 174, `goodput` on 49 of 51 and `free` on 33. The earlier code was not run on these.

## A decline with shared accounts

`varied-188` went from 0.5% to 3.4% late, and is now a second expected failure. A simulated overload of three times the capacity went from 0.18% to 0.27% late,
which is inside the promise and so has no script. [accounts.md](../accounts.md) has the held-out counts and what to try first.
