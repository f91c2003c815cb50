# K10: a late stream was not refused

Found by the benchmarks on 16 cores, and pinned by the admission tester. With the cluster on one CPU, 47% to 58% of the accepted requests were late.

- **Cause.** Lateness counted only behind a backlog, and the platform limit follows the least delay and the best throughput. Each election also reset it.
- **Fix.** `lateness.go` limits the rate of each stream by its outcomes alone, overdue requests included. Gateways hand the limit to a new leader. The script then has 2.4% to 4.4% late in six of nine runs on a busy machine, and 8% to 17% in the others, in which lateness returned for seconds. `reference` on 16 cores has 95.2%, 98.4% and 99.2% of accepted requests on time instead of 36% to 66%. Its worst streams have 32%, 88% and 95%, so the promise of 99% is still missed.
- **Failed attempts.** Without the handover, two elections left 8% late. With no test for chance, one late request in ten lowered the ceiling again and again, and 70% of the tightest requests on noisy hosts were refused. Cuts in proportion to the lateness did not cure that, and doubled the lateness in a lasting overload. A delay of 1 s for mild lateness refused the victims of a neighbour's surge. Without counting its refusals as demand, the limit hid the load from the autoscaler.
- **Cost.** On hosts whose delays make 6% to 15% of a stream late, up to half of it is now refused. On 32 cores with 134 s of steal, the reference had 5.5% refused. Lateness under 5% causes no limit. A short CPU is taken from the tight streams first, since the loose ones stay on time.
- **Tests.** `lateness_test.go`.

## Many gateways

A unit test showed that the limit ended by itself behind eight gateways, with 2,560 late requests in 30 s. Each gateway's share of the probes was so small that the leader took the stream for idle.
Each now admits one probe per 4 s. `TestLimitHoldsOverManyGateways` shows it.
