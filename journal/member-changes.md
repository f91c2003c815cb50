# Restarting and replacing a member at peak

## Problem

Under the reference load on 662 replicas, `restart-nodes` left the worst stream at 97.6% on time and `replace-member` at 98.5%. Both
mix a [handover](handover.md) with a member's stop, start and catch-up. This entry is about the second part.

We expected slow commits: only one follower is left, and the others' files are flushed, read and deleted on the same disk. **That was
wrong.** We performed each step by itself on a follower, with a patch that logged, every 100 ms, the slowest commit, the longest wait
of an event in the leader's loops, and each node's CPU time, allocations and collections.

All runs are on one 32-core virtual machine, with 8 s of warm-up and 15 to 19 s measured. "Late" includes the few refusals.

## Each step by itself

At commit 0e1ae36, one run per row, on different seeds:

| step | steal | late in the run | slowest commit | duration |
| --- | --- | --- | --- | --- |
| a follower restarts | 2.4 s, 1.6 s | 89, 67 | 11, 10 ms | 2.8, 2.1 s without its vote |
| a follower is down for 4 s | 2.0 s | 6 while it is down, 7,976 after its start | 10 ms | 3.2 s from start to vote |
| a follower is replaced | 1.4 s | 130 from the step on | 19 ms | snapshot 1.1 s, log 2.1 s, promotion and removal under 0.1 s |
| the same | 60 s | 154,548 | 24 ms | 4.1 s |
| the leader restarts | 2.0 s | 10,108 | 35 ms | |

The mean commit stayed at 2 to 3 ms in every quiet run, with one follower too. So the disk was not the cause, and the handover was
nearly all of the cost. The election in it took under 10 ms, which left nothing to gain from its syncs.

The second row's seed, 302, has a surge to 68,000 requests/s, and we used it from then on. The next six runs had four bursts of over 1,400 late
requests. They came at the only four times that an event waited 20 ms or more in a loop of the leader, each during a
collection. The leader's dispatcher has no reserve in a surge, so what matters is the
leader's garbage, and CPU time that other processes take from it.

## Less work for each change

Two follower restarts and one replacement per run, with each change by itself; one run each, at under 1 s of steal. Allocations
and CPU time are those above the run's idle level, during the replacement.

| change | commit | leader's allocations | followers' CPU | log after the snapshot | read by the first restart |
| --- | --- | --- | --- | --- | --- |
| none | | 1,453 MB | 16.8 s | 3.6 s | 678 MB |
| messages that fit a link's pooled buffer | cfabbd8 | **504 MB** | 5.8 s | 2.1 s | 777 MB |
| a snapshot flushes first, and copies no open segment | c9d5286 | 1,499 MB | 4.7 s | **0.9 s** | 724 MB |
| a node flushes when it stops | 05c35d0 | 1,735 MB | 4.8 s | 1.5 s | **568 MB** |
| the heap's reservation counts what is in use | 85a2bbd | 2,047 MB | 5.7 s | 2.2 s | 675 MB |
| all four | | **266 MB** | 4.8 s | 0.95 s | 578 MB |

The first row was the machine's first run, in which the host had not yet backed the new node's memory; its CPU and time are no
baseline. Without a flush, the log after a snapshot depends on the age of the last persist, 0 to 5 s. The reservation shows no gain
here. It bounds the heap where touching it is slow: in one run that took 5 s, with the collector off while the node caught up.

The late requests of these runs, 3,065, 6,115, 386, 1,701, 2,953 and 437, depend on whether a collection met the surge, and prove nothing.

## The handshakes

The slowest commit of a replacement often came in its first half second, and a restart took 4 to 6 of the 17 idle cores
for half a second. A profile of the new process showed TLS. All 662 workers dial a new member when the leader
announces it, and a restarted one within 0.3 s, which for a leader is just when its successor clears its backlog.

Workers now spread those dials over 0.5 to 1 s (1f6836e), and a leader keeps voting for 0.5 s after it has handed over (917b165). We
measured only both together, in alternating runs that include the prepared handover:

| | steal | leader restarted | follower restarted | follower replaced | worst stream over 18 s |
| --- | --- | --- | --- | --- | --- |
| before | 7.7 s, 0.2 s | 4,194, 1,127 | 1,960, 119 | 13,106, 51 | 90.78%, 98.85% |
| after | 0.8 s, 0.3 s | 298, 132 | 110, 114 | 31, 52 | 99.34%, 99.75% |
| after, with 3,000 MiB of heap instead of about 1,400 | 1.2 s, 0.3 s | 883, 475 | 124, 74 | 70, 60 | 99.31%, 99.56% |

The first run's steal makes it an unfair baseline. The larger heap halved the number of collections and gained nothing that we could see.

## Fewer handovers

The successor used to be the voter with the highest stored index, which between two healthy ones is chance. In a rolling restart it could
be the next to restart, for up to three handovers. The leader now prefers the voter that rejoined last, if it is as current as the others
and has voted for 2 s (eeb9882). That makes one handover, or two if the leader goes first.

The same commit fixed two faults. A leader took 300 ms to notice a follower whose links had closed, and could hand over to it. For the
same reason the scenario took a restart as finished when the process had started, so it judged too short an interval. And a leader that was being
replaced handed over at once, in the middle of the snapshot; it now waits until its replacement has caught up.

## Tried and not kept

| idea | result |
| --- | --- |
| The dispatcher waits for a thread during a collection | Wrong. In traces it ran for 17 of 19 ms and 23 of 25 ms of marking. It is slower then, because of write barriers |
| 16 threads instead of 10 | Marking took 15 ms instead of 19 to 25, and the one quiet run had more late requests, 25,824 against 6,864 |
| Dropping a received snapshot from the page cache | Not built. New cache pages cost the receiver half a core on this machine, but its index would start cold |
| Verifying the log without allocations at the start | Not built. Verifying takes 1.1 s, but only 0.45 cores |

## The whole scenarios

At commit 9c5d3ff with the logging patch, 662 replicas and 60 s, on new seeds. These are all the runs that we made; none had a violation.

| scenario | seed | steal | late in the run | of those, around each handover | worst stream |
| --- | --- | --- | --- | --- | --- |
| `replace-member` | 311 | 6.3 s | 3,765 | 3,095 | 99.41% |
| `replace-member` | 313 | 0.8 s | 1,991 | 1,324 | 99.68% |
| `restart-nodes` | 312 | 1.0 s | 2,145 | 1,098 and 267 | 99.58% |

## What remains

- With 60 s of steal or more, no run held, and a change made it worse: a replacement takes 3 to 5 more cores of the one machine.
- A stop took up to 0.9 s instead of 0.04 s, for its flush.
- A restarted node is without its vote for about 1.7 s, of which 1.1 s is verifying 560 MB of log.

## A read barrier that never passed

A review had suspected this from the library's source, and the simulation reproduced it. Raft confirms a read only when a heartbeat's
response arrives. When the member of a one-member cell is replaced, the new one can be elected in the joint configuration. If a
read was pending when it left that, no response ever came, and every later barrier of the term queued behind it. The leader now
repeats the read after each membership change, with a sequence number so that the first one cannot confirm later barriers (b95a853).

## Memory of retained outcomes

The filters take 2 bytes an outcome, the same on every member, and nothing limited them. All members would have run out together, and again at
each restart, since outcomes expire only while the cell runs. A leader now refuses new requests at two thirds of its memory (7060e4d).
It counts the filters rather than the machine's free memory, which other programs and the page cache would move.
