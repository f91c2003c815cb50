# Moving the leadership away from an unhealthy node

## Problem

Raft keeps a leader as long as it reaches its followers. Three faults of the leader alone therefore hurt the whole cell: the gateways could
not reach it (no accepts until the fault ended), its disk was nearly full (every request refused), or its machine was slow. In the other
direction, two full followers stopped the cell, because only the leader's disk decided `storage_full`.

## One mechanism

Each heartbeat's response carries the follower's health, and the leader compares. The criteria are ordered, and a successor must be no worse in any
earlier one, so a chain of transfers cannot return to its start. `storage_full` comes from the same reports: it holds while no quorum has room.

**Gateways.** Counting only the gateways that the leader has heard from lately would react in 0.5 s instead of 5. But a follower hears nothing
but keepalives, so with the only gateway paused, each leader in turn would look worse than its followers. Both sides count connections.

**Slowness.** A follower is nearly idle, so the signal must not depend on load. It is the lateness of a timer. A periodic ticker would not do: a
10 ms period divides that of a 20 ms throttle, so it sees anything from nothing to everything, depending on the phase. Raft's ticks are therefore 5 to 15 ms apart at random.
Package `stall` takes the median of five windows of 100 ms, which one long pause does not move.

**Load that follows the leader.** If leading is what makes a node stall, every follower looks better for ever. A node that has handed over keeps
reporting its stalls for a minute, doubling with each recurrence. In simulation, such a load causes 2 transfers in the first minute and at most 6 in the next six.

## Measurements

`vireo up --workload demo` under its load, on a shared machine at a load average of 35 to 45. "Throttled" is SIGSTOP for 10 ms of every 20.

| fault | result |
| --- | --- |
| the leader is throttled | a new leader after 0.60 and 0.71 s |
| a follower is throttled for 5 s | no election |
| all three are throttled for 15 s | no election |
| the whole cluster shares two cores with 8 busy loops, for 40 s | no transfer. Two elections followed missed heartbeats |
| the gateways are cut off from the leader (audit) | no accepts for 5.2 s |
| the leader's disk is 92% full (audit) | no accepts for 0.05 s |

## Steal and round trips

On shared virtual machines a leader on a busy host was the largest cause of late requests: 7.9% in its cell against 1.2 to 1.6% in the others. The timer saw
nothing, because steal comes as many waits of under its 1.5 ms of slack. A prototype that compared steal raised the worst stream from 84.8% to 97.6% in
one pair of runs, and from 96.1% to 97.6% in another. Its threshold was kept.

| signal | verdict |
| --- | --- |
| steal divided by steal plus busy time | Chosen. The median of five windows of 0.5 s replaces the prototype's mean, so that one burst moves nothing. The divisor has a floor of 0.4 cores, or rounding would move an idle cell |
| the leader's commit time | A follower has none to compare, and a slow disk delays commits whoever leads |
| the round trip to the nearest quorum | Chosen: it is the part of a commit that depends on the leader. Followers probe each other, on the links that carry entries, so a backlog counts |
| the kernel's CPU pressure | Not used. A leader's own threads raise it, so every follower would look better. The timer sees other processes' load |

A node that was fast 5 s into its term was not slowed by leading, so its penalty does not double. Otherwise hosts that change by the minute would all end with penalties of 32 minutes.

With the whole cluster starved on four cores, the old rule for stalls caused a transfer at 0.185 against 0.046. With a margin of 0.1 added to the factor, two such runs had none.
A throttled leader was replaced after 0.63 and 0.69 s, and a throttled follower caused nothing.

Three runs of four cells on separate machines had nine transfers: seven for steal, one for stalls and one for the round trip. One host lost its leadership in each run
before the measurement began, at a ratio of 0.42 to 0.43 against 0. **Four were within 16 s in one cell** whose three members all had steal: each metric preferred another
member, and none was good. Steal there is mostly the delay of waking an idle CPU, so a follower shows a higher ratio than it would as the leader, which errs toward staying.

Later runs also had frequent transfers for steal before any load. An idle cell therefore ignores steal.

## Oscillation

The claim above, that ordered criteria cannot form a cycle, was wrong for the three metrics: "not measurably worse" is not transitive. Members with stalls and steal of
(0, 0.6), (0.09, 0.3) and (0.4, 0.1) each prefer the next. The penalty did not help, since it holds one metric. A second cause is noise: among equally starved members,
one is often better for 0.3 s.

Transfers in the Raft simulation. The starved members draw all three metrics anew about once a second, from the same distributions:

| | those three members, 16 s | equally starved, 80 s, five seeds |
| --- | --- | --- |
| before | 15 | 30, 29, 26, 24, 32 |
| a successor needs the lower weighted sum | 1 | 22, 18, 15, 20, 19 |
| a follower reports its peak for 10 s after a rise | 15 | 2, 6, 8, 5, 6 |
| both (chosen) | 1 | 2, 7, 6, 3, 4 |

A plain maximum over 10 s was not built, because it would also hold back a host whose long spell of steal has just ended. The cost that remains: a slow leader
stays for up to 10 s if both followers have just had a peak. The weights only keep the metrics' order; neither they nor the gain were measured on real machines.

## One slowness value

On 81 shared VMs, 6f4d295 still changed leaders 5 to 9 times in each 30 s run without a fault. We measured both sides on one machine: `reference` at a fifth of its rate, 170 replicas,
6 s with about 19,700 requests of 150 ms, on eight cores beside other work. One run each, except where two figures are given.

| case | missed 150 ms requests, if the leader stays | if it moves |
| --- | --- | --- |
| no fault; a transfer is forced every 2 s | 422, 87 | 110, 159 |
| the leader is stopped for 10% of every 20 ms | 3,212 | not detected |
| 20% | 7,286 | not detected |
| 35% | 10,790 | not detected then; its stall ratio is about 0.07, computed |
| 50% | 16,412 | 1,046 |

A second run at 35% with the leader in place missed 2,398, so these figures are rough.

**We expected to delete the mechanism, and the numbers say otherwise.** A transfer costs at most a few dozen requests here, and 1 to 4% of 0.6 s [on VMs](layouts-on-shared-vms.md).
A slow leader costs thousands in seconds. So a move pays whenever the successor really is faster, and the old threshold for stalls was too high. What did not pay were moves between
members that are all noisy, where a follower only looks better for a moment, or because it carries no load.

| option | verdict |
| --- | --- |
| no transfers for slowness | Rejected by the table |
| none for steal | Rejected. The only pairs on VMs gained from it, and one machine cannot give its members different steal |
| absolute limits for "slow" and "healthy" | Not built. Members in different regions would never count as healthy |
| **one weighted sum; the leader's must be 3 times a follower's recent peak, plus 6** | Chosen. It is transitive, so the order of the metrics, their three thresholds, the test of the sum and the peaks per metric are deleted |

Equally starved members in the Raft simulation now cause at most one transfer in 80 s, against 2 to 7. The cost is the one for which a plain maximum was rejected above: a host whose steal has just ended
is no successor for 5 to 10 s. A leader also stays at a steal of 0.3 against 0.1. **The number of transfers on VMs has not been measured again.**

## Spreading the leaders of several cells

Member `CELL mod N` campaigns first. That alone did not work at a cell's start: the members adopt the restart up to 50 ms apart, which is more than
the 30 ms between their campaigns, so the others now wait one report interval more. Nothing moves a leader back later. That would cost a transfer
after every restart, and would fight the preference for the member that started last.

## The present steal, squared

On VMs with machines that host all stages, [most misses](machines-on-vms.md) came in seconds when one leader's host was busy. In one run a leader had a steal ratio above 0.5 for 6 s, and 80% of its tight requests
were late, while a follower had none. That follower was no successor, because it had had a ratio of 0.6 eight seconds before. So the last section's guess, that a peak predicts better than the present value, was wrong for steal.

We replayed the steal of 123 log nodes from eleven runs, sampled twice a second, in random cells of three. Its autocorrelation is 0.87 after 0.5 s, 0.73 after 2 s and 0.55 after 8 s.
A leader was taken to miss `11 × ratio⁴` of its tight requests, at most 85%, which fits three episodes. Followers' ratios overstate what they would be as leaders, so compare the rows only with each other.

| rule | missed | transfers per cell and minute |
| --- | --- | --- |
| the leader stays | 20.6% | 0 |
| 40 × ratio, over 2.5 s, against the follower's peak | 11.2% | 0.7 |
| the same against the follower's last second | 7.1% | 1.5 |
| both over 1 s | 6.4% | 1.7 |
| and a factor of 1.5 and a margin of 4 for all terms | 3.5% | 3.3 |
| **200 × ratio², both over 1 s, with the old factor and margin** | 3.7% | 2.8 |
| 500 × ratio² | 3.4% | 4.0 |

The square keeps one rule for all three terms: the factor of 3 stays for stalls and round trips, which follow the load, and becomes 1.7 for steal. What remains is mostly cells whose three hosts are all busy.
