# Electing a new leader within 500 ms

## Problem

Accepts must resume within 500 ms of losing the leader, and the gateways and the new scheduler need part of
that. A process pause of 100 ms must not cause an election. etcd's Raft draws its timeout from one to two
times a base, with randomness that a simulation cannot seed.

## Options

Simulated time until the new leader has applied its first entry, as p50 / p99 / maximum in ms. 200 seeds,
three and five members, round trips of up to 13 ms, syncs of up to 5 ms. Each row changes one thing.

| timer | killed | paused | cut off |
| --- | --- | --- | --- |
| **250 ms, followers 30 ms apart, closed connections count** | 44 / 59 / 80 | 274 / 296 / 304 | 274 / 295 / 303 |
| random in 250-500 ms, like the library | 44 / 55 / 78 | 328 / 494 / 712 | 327 / 521 / 582 |
| all followers at 250 ms | 42 / 222 / 338 | 272 / 453 / 582 | 274 / 734 / 765 |
| closed connections ignored | 274 / 296 / 304 | 274 / 296 / 304 | 274 / 295 / 303 |
| 120 ms | 44 / 59 / 80 | 144 / 163 / 173 | 144 / 163 / 171 |

A fixed order among the followers removes split votes without the random spread. 120 ms also survived a
simulated minute of 100 ms pauses, but with no margin: a loaded benchmark showed a garbage-collector stop of
83 ms by itself. 250 ms meets the target, and a needless election costs deadlines, so it stays.

The replica therefore runs the timer and calls `Campaign` and `ForgetLeader` itself. It counts ticks instead
of reading a clock, so a follower that resumes from a pause does not think that the leader was silent.

## On real processes

`chaos.json`'s load (15,000 requests/s, 220 replicas) on one shared 32-core machine: after a kill, a wipe, a
pause and a partition of the leader, accepts dropped for two to three 100 ms buckets of the timeline. A
restarted follower was a voter again about 1.2 s after its start, and a wiped or rolled-back one after 1.8 to
3.9 s, with snapshots of 156 to 217 MB.

## The election was not the slow part

At 60,000 requests/s a leader was paused 0.2 s after a restarted node had been promoted. That node won at
once, and began to serve **4.1 s** later. Elections compare logs, and "applied" only meant that the ledger had
queued the entries; its writer was seconds behind.

- Promoting only when the ledger's writer has caught up was rejected: under overload the cell would stay
  without its third vote.
- Delaying such a node's campaign was rejected: when its log is one entry longer, nobody else can win.
- Chosen: messages carry the ledger's stored index, and a winner that is more than 100-200 ms behind transfers
  to a voter that is not, before announcing itself. `TestNodeWithStorageBacklogPassesLeadershipOn` keeps the
  whole failover under 500 ms.

The same run afterwards took that path, and a node began to serve **35 ms** after the first election. A killed,
a paused and a cut-off leader each lowered accepts for two or three 100 ms buckets. The machine was overloaded
by other work in both runs, so they say nothing about deadlines.

## A slow disk

The first watchdog transferred leadership once a write was 500 ms old and the followers had been ahead for
100 ms. With all three disks slow, it fired, the transfer timed out, and the cell had no leader for 1.5 s.
Commits do not wait for the leader's disk, so there is no hurry: the followers must now stay ahead for 500 ms.

## A wiped follower on a shared disk

In the `chaos.json` runs of docs/performance.md, only 36-46% of requests were on time in the second after a follower was
wiped, in each of the six runs that were examined. In the two that were read bucket by bucket, the dip began with the
deletion and ended 0.7 s before the node restarted, so it is not the cost of committing on two nodes or of the rebuild. All
nodes share one disk that is mounted with `discard`.

The guess was that only syncs of a growing file suffer, through the file system's journal, and that zeroing segments ahead
of time would cure it. It was wrong: while 1 GiB of files was deleted, a loop of 16 KiB synced writes spent 121-159 ms in
syncs of over 10 ms when overwriting, and 133-156 ms when growing. Nothing was changed. That is also much less than the
1.3 s dip, so deletion is the likely cause and not a proven one; separate machines would settle it. A shorter dip about 21 s
after the start, in five of those six runs, is unexplained.

## Measured again at wire version 4

Time until a new leader has applied its first entry, in simulation
with round trips of up to 13 ms and syncs of up to 5 ms:

| the leader is | p50 | maximum of 200 |
| --- | --- | --- |
| killed | 44 ms | 59 ms |
| paused or cut off | 272 ms | 294 ms |

    go test ./internal/storage/raftlog/simulation -run TestFailover -seeds 200 -v
