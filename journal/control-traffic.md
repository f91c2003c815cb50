# Control traffic and mass starts

## Problem

At 6f4d295, 2,000 or 3,300 workers that started together on 8 cores were not ready after a minute: up to 314 stage moves and 90,628 handshake timeouts. The loss of a
coordinator among 3,300 started 11,275 handshakes and 276,000 directories. The loop: a slow host loses its roles, each leader changes its own roster, the workers dial the
union, and their handshakes slow more hosts. Besides, every log node was a host of every cell, every sender pinged every active shard 250 times a second, and a third of
the workers had a link to every leader.

## The roster

| option | result |
| --- | --- |
| a counter from the coordinator, which hosts and leaders obey | Not built. 4fdd9d6 had that, and three [outages](lasting-partitions.md) came from an isolated coordinator with the higher version |
| a hash of the content; a host follows the lowest cell that it hears, and reports its version | Chosen. Nothing is ordered, so nobody wins by a number, and a successor that finds the same shards sends nothing |
| leaders route by that roster too | Not built. Their own ranking costs no message, and keeps a cell's items from a shard that only this cell cannot reach |

The sum of the cells' ranks used to steer hosts away from a shard that one cell could not reach. A rank for hearing every cell replaces it, 250 ms later.

## Mass starts

Four cells, 12 dispatchers and single-slot workers with `GOMAXPROCS=1`, released at one moment on 16 cores that other work also used. A worker costs about 15 ms to start.
One run each; the time is that of the first status from which every cell counted every worker at an active shard for 1.5 s.

| build | workers | all serve | moves | a killed coordinator |
| --- | --- | --- | --- | --- |
| one roster, paced handshakes, and a delay of 5 s while a third of the hosts have a defect | 1,000 | 2.9 s | 3 | under 0.1 s, no move |
| the same | 3,300 | not in 40 s | 71 | |
| defects count for 3 s, and no role moves meanwhile | 3,300 | 13.0 s, and 15.5 s after one dip | 2 | 0.45 s with 3 moves, and under 0.1 s |
| the same, on a busier machine | 3,300 | 38.7 s | 25 | 5.8 s with 7 moves, and under 0.1 s |
| also no defect across a stall of the leader; other work took a third of the cores | 3,300 | 39.9 s | 11 | 1.2 s with 4 moves, and under 0.1 s |
| the same, with no other work on those cores | 3,300 | 9.1 s | 0 | under 0.1 s twice, no move |

**Wrong guess:** that starved hosts look faulty at the same time. They fall silent in turn, so a count of the present defects stayed below a third. The second run also
showed a cost of the reserve: a leader whose dedicated hosts were silent heard only its own log nodes, which hear no lower cell, and took itself for the coordinator.
After the third, a recovered host was still drained of its stages, and got them back 20 s later. It now keeps them.

In the slow runs hardly a worker served for 25 s, and 14,600 handshakes timed out after 5 s, which wastes their work. The platform's processes compete with 3,300 runnable ones
there. Untried: a longer timeout for workers' handshakes, which would delay the redial after a network partition. The first new coordinator also forgets which hosts were faulty,
and so undoes the earlier moves at once.

TLS resumption was not tried: a mass start has no earlier session, and a restarted host has lost its ticket key.

## The reserve

"No roles on log nodes while any dedicated host exists" would leave one dispatcher without a standby, and put three stages on each of two. So the reserve needs two
dedicated hosts, and one per two stages. It ends while a cell is missing, because a forced recovery learns from the dials of log nodes which cells are running.

## Messages

| change | effect |
| --- | --- |
| pings by deadline, only to the shards that get batches, in the write of a transfer | in the unit test, a shard without traffic gets 40 a second instead of 250, as does one with only loose batches |
| log nodes in reserve | a leader has D + 3 hosts instead of D + 3C |
| links to leaders on demand | none while no request is short of time |
| cost models five times a second, **for every leader** | Not kept: two simulator tests of one cell failed, by 7 refusals of 674 and by 96.3% on time against 97%. Only leaders other than the coordinator take them that rarely |
| summaries only to the coordinator | Not built. Every leader admits from the queues' state, which would reach it one or two intervals later through the plan |
| a chain's version first; directories from fewer hosts | Not built. Both are sent only at a change of leaders or roles, which no longer feeds itself |

`vireo sim --workload reference --replicas 680 --cells 8 --dispatchers 18 --delays shared` sends 7,600 probes and statuses a second, and 4,700 pings and answers. An earlier count at 6f4d295,
with 8 cells and 18 dispatchers too, was 15,900 and 37,400.

**The cost:** with 720 replicas, 4 cells and 18 dispatchers, the worst stream had 99.30, 99.73, 99.08 and 99.35% on time (seeds 81 to 84), against 99.54, 99.61, 99.23 and 99.52% with pings, probes and cost models
at their former rates. The simulator charged nothing for a message there.

An idle cluster of 10 cells in three partitions, with 30 dispatchers and 1,000 replicas, has 4.8 times the platform CPU and 6.1 times the connections (2,457) of one with 2, 6 and 200.
At half of `reference` on 16 cores, with machines that host all stages, 8 cells and 18 dispatchers took 289 µs per request against 98 for one cell and 4 dispatchers (one run). That is 2.9 times, where the
goal is 1.5. The links between leaders and hosts carried 1.46 messages per request instead of 0.17, and those between hosts 0.53 instead of 0.04: both stages at which batches start
have many shards, and every leader uses all of them.

**Not kept:** a bias of 1.5 ms against the shards after the third, with pings every 100 ms for those. In the simulator (660 replicas on machines, 4 cells, 18 dispatchers, shared delays) the worst stream
fell from 99.58, 98.40 and 99.56% to 99.32, 97.36 and 99.04%. Its one real run collapsed, so its gain in CPU is unknown. In that run a stage went from nine shards to one within a tick, as traffic started
on a saturated machine, and 2 requests had no answer 80 s later; their cause was not found. Three later runs of that layout on 6 cores (seeds 901 to 903, 2.2 million requests, of which about 1% or fewer were accepted) left no accepted request without an outcome. A stage now shrinks only after 5 s with too few workers.

## Steering

`vireo sim --workload reference --replicas 800 --cells 2 --dispatchers 12 --delays shared --message-cost 12us --item-cost 2.5us`, 4 s after 4 s, seeds 71 to 73.
A whole stage takes about 0.7 to 0.85 of one loop there.

| delay that a host reports for its load | busiest loop, mean | highest sample of 200 ms | worst stream on time |
| --- | --- | --- | --- |
| 4 ms × (load / 0.7)⁴, as before | 0.52, 0.43, 0.43 | 0.73, 0.72, 0.71 | 99.50, 99.95, 99.08% |
| also 16 ms × (load − 0.35); chosen | 0.44, 0.42, 0.44 | 0.72, 0.70, 0.76 | 99.27, 100, 98.98% |
| only 8 ms × (load − 0.3) | 0.66, 0.42, 0.44 | 0.76, 0.75, 0.69 | 98.34, 99.80, 99.32% |
| only 4 ms × (load − 0.3) | 0.66, 0.44, 0.62 | 0.80, 0.72, 0.81 | 98.10, 99.83, 99.28% |

The mean stays below half, but the peaks do not: the load is 200 ms old and the workers follow later still, so two shards near the threshold swing with a period of about 0.8 s.
The share on time did not change measurably. The term for bytes is new, and has only a unit test; its limit of 125 MB/s is an assumption.
