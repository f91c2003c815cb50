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

**Slowness.** A follower is nearly idle, so the signal must not depend on load. It is the lateness of a timer. The Raft ticker would not do: its
10 ms period divides that of a 20 ms throttle, so it sees anything from nothing to everything, depending on the phase. Package `stall` sleeps 2 to 8 ms at random,
and takes the median of five windows of 100 ms, which one long pause does not move.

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

## Spreading the leaders of several cells

Member `CELL mod N` campaigns first. That alone did not work at a cell's start: the members adopt the restart up to 50 ms apart, which is more than
the 30 ms between their campaigns, so the others now wait one report interval more. Nothing moves a leader back later. That would cost a transfer
after every restart, and would fight the preference for the member that started last.
