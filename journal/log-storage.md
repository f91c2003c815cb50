# Storing the Raft log

## Problem

Each request waits for two commits, at 60 to 200 MB/s of log. Heartbeats must never wait for the disk, memory
must stay bounded while a follower is minutes behind, and corruption must be told from a torn write.

All figures are from one shared 32-core virtual machine with ext4, beside other load.

## Design

- A log of our own instead of Pebble's `record` package, because catching up needs random access by index.
  One frame per group commit, synced before the next, makes a damaged frame with a successor corruption.
- Raft's `Storage` never reads the disk. For an entry that has left memory it answers "compacted" and then
  "snapshot unavailable", which Raft tolerates, while another goroutine loads it for the next attempt.
  Placeholder entries filled in at send time were rejected: one mistake would replicate zeros.
- The state machine stores the term of its last entry. That one field replaced a two-phase record for
  installing snapshots: a log that lacks the state's position is restarted there.

## Recycled segments

`BenchmarkAppend`, buffered writes, mean time of a synced write in three runs:

| frame | growing file | recycled file |
| --- | --- | --- |
| 2 KiB | 0.51-0.64 ms | 0.25-0.27 ms |
| 64 KiB | 0.67-0.93 ms | 0.38-0.60 ms |

Overwriting needs no file-system journal commit. Zeroing files ahead of time would bring that to the first
512 MiB too, at twice the writes; the peak load passes that point in seconds, so it was not built.

## Direct I/O

`BenchmarkCommit` lost its leader at 200 MB/s in one run and passed in the next. The first guess was the copy
that Raft makes of each proposal, and the second the disk's bandwidth. `dd` showed the page cache:

| write | MB/s |
| --- | --- |
| 2 GB, buffered, no sync at all | 72 |
| 2 GB, direct, synced | 710 |
| 1 GB, buffered and synced, over pages that are already cached | 1,200 |
| 400 MB, buffered, no sync, right after deleting a file | 2,800 |

The likely cause is that the guest returns free memory to its host, so a new cache page faults in the host
unless it was freed a moment ago. The log is almost never read, so it now bypasses the cache. Time from
`Propose` to `Apply` in ms, three nodes sharing one disk, in alternating runs:

| load | buffered p50 | direct p50 | buffered p99 | direct p99 |
| --- | --- | --- | --- | --- |
| 1,000/s of 60 KiB | 2.0, 2.1, 2.1 | 1.8, 2.2, 2.0 | 7.5, 15.5, 7.5 | 11.6, 10.9, 10.0 |
| 5,000/s of 40 KiB | 1.7, 1.6 | 2.1, 2.3 | 7.9, 5.5 | 155, 13.1 |
| 5/s of 16 MiB | 837, 349 | 66, 61 | 1,036, 426 | 79, 86 |

This is a trade. At 200 MB/s a node, where the three together approach this disk's direct bandwidth, a warm
cache is 0.5 ms faster and has the better tail. Direct I/O is equal at 60 MB/s and removes the collapse,
which would strike when the log grows: at the start, and while a member is down. The buffered version is the
parent of the commit "raftlog: write the log with direct I/O".

## What was not worth optimizing

In a profile at 150,000 offered requests/s, the leader spent 1.4% of its CPU in the log's writes and 1.3%
under the replica's mutex, which includes Raft's copy of each proposal.
