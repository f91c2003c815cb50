# Slow and flapping hosts and zones

**Problem.** A zone that was 100 ms slow got 96% of a reserved tight stream refused, and a dead one 0.8%. On VMs, one follower with half of its CPU stolen
kept five stages for 40 s. Only steering looked at delays, and only between two active shards.

All figures without another source are from `vireo sim --zones 3` on `reference`: a quarter of its rate on 288 slots while iterating, and one seed each.

## The rule

Package `impairment` serves three observers. Each compares a peer with the median of its peers, and keeps a leaky bucket of slow time.

| option | verdict |
| --- | --- |
| Compare with the fastest peer, as the SDK's weights do | An observer in the slow zone would move everything into it |
| Decide by zone labels | Needs labels, and does nothing for one slow host, the usual case |
| Slow from 2 × median + 6 ms | Same misses with `--delays shared` (4,712 against 4,674 without any rule, six runs). But it moved a host that added 10 ms or was throttled by 70%, for 317 and 854 misses against 57 and 36: a failover costs about 0.1 s of tight traffic |
| **3 × median + 12 ms** | Chosen. It moved neither. It is also the leaders' threshold |
| Hold for 7 times the slow time, and promote the standby at once | Best under flapping, but one pause of 1 s moved roles |
| **Hold for 4 times, and move roles once the hold exceeds 4.5 s** | Chosen. A zone that fails less than a fifth of the time can hit tight requests each time |

The special cases for silence and missing links in `leader_faults.go` stayed. They decide what no round trip shows, so the rule replaced none of them.

## What else was needed

| finding | change | effect |
| --- | --- | --- |
| Slow slots, moved in proportion between stages, spent their time moving | They stay, and the loads report them as `impaired_workers` | 100 ms, other zone: 99% again after 7.3 s, then 0.4 s |
| A new leader gave stages to the slow zone's idle follower | A suspect host gets no new role. One that greets late counts as cut off for 1 s | second cut of a flapping zone: 90% of tight requests on time, then 100% |
| Overdue hedges made streams suspect, which ended the spans for 10 s | That needs a worker that answers and is 0.5 s overdue. An impaired host's summaries are ignored | 100 ms, leader's zone: 6.0 s, then 2.5 s |
| Gateways kept the slow leader's round trip for up to 1.4 s, and took it off each deadline | They discard it with the leader | 25 ms, leader's zone, two cells: 2.8 s, then 1.2 s |
| A pause counted as run time, and the planner ended the spans for 2 s | Such batches teach nothing | return after a cut: 803 refusals, then 0 |
| Capacity followed the assumed delay, not the measured one | It follows the last batch | real cluster, 12 s after a return: 55% of surplus refused, then 0 |
| Slots of a silent worker still counted for their stage, and the preference for a zone had gathered them in one | They count as impaired, or not as assigned | second cut: 83% of tight requests on time, then 100% |
| On a real cluster the leader never moved at 100 ms, since no follower's report could seem caught up. The simulator models the transfer, and hid that | Such a leader accepts a lag of 1 to 2 s | never, then 2.4 s |

We first blamed the refusals after a return on the stale queue of the returning shard, and dropped that queue. It gained nothing, and was removed.
So was a rule that gave a new worker's first batch a loose request: a rolling restart cost the reserved tight stream 0.8% with and without it, and it tripled the late results of `varied-176`.

## Bytes across zones

A real cluster, 10,000 requests/s on 192 slots, three zones. Of the workers' 1,553 bytes per request, 1,141 crossed zones before and 337 to 398 with the preference; of all
6,347 bytes, 5,678 and 4,874 to 4,925. In three simulated pairs with `--delays shared`, misses were 1,921, 425 and 17 without it, and 870, 363 and 14 with it.
One earlier real run with it had half of its tight requests on time, at a load average of 500, and did not repeat.
The rest is the log, the leader's hop to the dispatchers, and the gateways' to the leader. Dispatchers in the leader's zone would save 1,900 bytes, but that zone's loss would take both.

## Planning

`--survive-zone` sizes what must be left, and adds whole machines. It keeps bursts too, so it exceeds what reservations alone need.

## Results

docs/zones.md has the last runs. Before, at a quarter of the rate, a zone that was 25 or 100 ms slow never recovered while the fault lasted.

| goal | result |
| --- | --- |
| 1 s after a kill or a cut | Met without a leader in the zone. With all leaders: 0.7 to 1.8 s over five seeds, of which 0.4 s is the election and the rest its backlog, on a fleet with 10% to spare |
| 2 s after 25 ms, or flapping | Met for 25 ms and the first cut. A later cut took one second of tight requests to 96 or 97% in two of the last eight runs, and a third refused 1,500 requests |
| 2 s after 100 ms | Met without a leader in the zone. With: 1.9 to 2.4 s. The slow leader first draws the workers to its zone's dispatcher, and its transfer takes three trips |
| a return under 1% | Mostly 0.1%. One run refused 2.7% of the tight requests for a second; not traced |
| cold rolling restart under 1% | In network namespaces, at 700 requests/s: 0.8% of the reserved tight stream, but 2.7% of the `at_most_once` one, whose first batch on a cold worker cannot be hedged. At 1,000 requests/s: 1.4 to 2.7% and 1.6 to 2.0% |
| half of the workers preempted | There, 67 to 70% of the surplus and 0 to 7% of the reserved tight stream were refused. Simulated `reference` on the remaining 576 slots refused 20 to 30% of the 150 ms streams, and 5 to 9% of all |

With `--delays shared`, 800 replicas and four cells, four fresh seeds had 177, 1,858, 106 and 35 misses before, and 49, 1,477, 54 and 12 after; the builds also differ by other work.
Six earlier pairs had 4,674 against 5,266. Those delays seldom reach the threshold, so we take both for noise. A real cluster at 30,000 requests/s did not hold on the busy machine, with or without the rule.

## Recovery times

| fault of one of three zones | 99% on time again, simulated | with the leaders in it | on a real cluster | with the leader in it |
| --- | --- | --- | --- | --- |
| `kill` | 0.6 s | 1.6 s | not measured | 0.3 s |
| `partition` | 0.4 s | 1.5 s | not measured | 1.1 s |
| `delay` of 25 ms | 0.4 s | 1.3 s | 0.4 s | 1.4 s |
| `delay` of 100 ms | 1.0 s | 2.4 s | 0.6 s | 2.4 s |
| `partition` for 1 s in every 4 | 0.4 s | 1.5 s | 1.1 s | not measured |

Each is one run. The simulator ran `reference` with `--zones 3 --replicas 1152 --cells 2 --dispatchers 4`, and `vireo bench` a fifth of its rate with
`--zones 3 --replicas 288` on a busy 32-core machine.

In five simulated seeds of a kill or a cut with the leaders in the zone, recovery took 0.7 to 1.8 s. One later cut got 1,500 requests refused.
