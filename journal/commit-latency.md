# The time of a commit

## Problem

Every request waits for two commits. At commit 52fbae6 an accept took 4.2 ms at the median on a quiet machine, although a
synced write takes 0.5 ms, and some commits took 20 to 100 ms.

All figures are from one shared 32-core virtual machine beside other work, at a load average of 15 to 60. The three nodes
share its one virtual disk, which has one queue and an ext4 file system without a journal, mounted with `discard`.
`commitbench` runs them as three processes with real ledgers, at 1,070 entries of 56 KiB a second:

    go run ./internal/ledger/ledgertest/commitbench -warmup 2s -duration 4s

## The disk

Three writers, each with one direct write and one `fdatasync` a millisecond, for 1.2 s. One run, times in ms:

| case | p50 | p99 | maximum |
| --- | --- | --- | --- |
| 4 KiB over allocated blocks | 0.39 | 1.4 | 4.6 |
| 64 KiB over allocated blocks, first and last in the run | 0.55, 0.75 | 2.7, 4.6 | 5.2, 9.2 |
| the same with `O_DSYNC` instead of `fdatasync` | 0.56 | 3.1 | 11.7 |
| 64 KiB in a growing file | 0.84 | 3.1 | 6.6 |
| 64 KiB after `fallocate` | 0.90 | 4.0 | 7.6 |
| 64 KiB while three files of 64 MiB are deleted | 0.65 | 5.2 | **25.1** |

`O_DSYNC` and `fallocate` gain nothing, so neither is used. Each deletion took 25 to 33 ms and held up the syncs.

## Hand-offs

From the encoded entry to its commit, a goroutine had to be woken eight times: the proposer, a link's writer, the
follower's reader, its write lane, its link's writer, the leader's reader and the apply lane, besides the leader's own write
lane. Each commit also sent both followers an empty append, which they acknowledged.

Not all hand-offs are alike. Go runs a woken goroutine on the waker's thread if the waker parks next, which costs
microseconds. It waits for another thread only if the waker goes on, wakes several, or blocks in a system call. The write
lane did the last: it woke the link's writer and entered the next write.

Each row adds one change. Two alternating runs of 4 s, with no steal:

| commit | change | p50 ms | p99 ms | CPU µs per request: leader, follower |
| --- | --- | --- | --- | --- |
| 09056c0 | none | 2.36, 2.60 | 28, 43 | 31.9-34.4, 18.1-19.2 |
| d4fb806 | at most one empty append per heartbeat | 2.62, 2.50 | 18, 20 | 31.2-32.4, 18.5-19.2 |
| e5cde0f | a follower applies once per tick | 2.19, 2.52 | 37, 36 | 32.0-33.7, 17.5-19.1 |
| 80a371e | one system call per write, from the transport | 2.17, 2.43 | 44, 77 | 30.8-31.4, 16.4-17.3 |
| fd96f1b | no proposer, and messages are written by the goroutine that has them | **1.76, 1.74** | **11, 13** | 26.8, 15.6-16.1 |
| aff1b67 | the goroutine that commits an entry applies it | 1.88, 2.38 | 13, 16 | 27.0-28.0, 15.3-16.6 |

The leader's CPU includes generating the entries. Only the direct sends show a gain in latency. The other three changes of
the log are inside the noise. We kept them for the counts: over all rows of the first run, a follower's wake-ups per entry
fell from 8.6 to 7.1, and the leader's from 11.6 to 8.9.

A direct send must never block, or one paused follower's full socket would stop the commits of the other. `Link.TryFlush`
makes one non-blocking write beneath TLS and leaves the rest to the link's goroutine. Through a proxy it always leaves it.

The follower's reader still hands its entry to the write lane. Writing on the reader would lose group commit, since TLS
cannot tell whether more input is waiting.

## Stalls

We logged every write over 7 ms, every commit over 8 ms, and each flush, compaction and persist, on one clock. We expected
Pebble's flushes. They did not stand out. **Most slow commits began at a multiple of 50 ms**, the period at which the record
store started its writeback: 1.6 MB on each node at once. Two alternating runs of 10 s, with 0 to 2 s of steal:

| commit | change | p50 ms | p90 ms | p99 ms | maximum ms |
| --- | --- | --- | --- | --- | --- |
| aff1b67 | none | 3.12, 2.41 | 35.1, 7.2 | 110, 38 | 135, 79 |
| f0dc173 | the state file, index runs and snapshots are written 256 KiB at a time, files are freed 2 MiB at a time, and members persist at different times | 3.10, 2.26 | 7.4, 5.5 | 55, 41 | 111, 61 |
| ba2024c | records' writeback starts every 128 KiB | 2.81, 2.12 | 5.7, 3.7 | **9.8, 12.4** | 17, 49 |

Stalls of 20 to 50 ms remain. A traced run of 20 s had two, in each of which one `fdatasync` took that long with no
flush or persist beside it. Other programs used the same disk, so their cause is not established.

A log's first 12 s are slower, because its files grow: a sync took 0.46 to 0.65 ms then, and 0.27 to 0.50 ms once they were recycled.

## All changes together

Three alternating runs of 10 s against 52fbae6 are in [performance.md](earlier-figures.md#outcome-store-and-effect-feed). The median fell by
1.2, 0.6 and 0.04 ms, and the third pair had the worse p99 after the changes: 25 ms against 18.

## In a real cell

The reference at 800 replicas, at a load average of 62, where it did not hold. Times in ms, over 3 s:

| step | p50 | p90 | p99 |
| --- | --- | --- | --- |
| the entry is open | 0.75 | 1.7 | 4.1 |
| it waits for the encoder | 0.45 | 4.0 | 10.6 |
| it is encoded | 0.07 | 1.3 | 4.4 |
| `Propose` until the commit | 3.64 | 6.7 | 11.4 |
| of which the call, with both sends | 0.27 | 1.1 | 3.1 |
| the leader's loop hears of it | 0.21 | 1.4 | 4.9 |

A write with its sync took 1.3 ms there, and each node's writes followed each other without a pause. An entry thus waits for
half a write and then for its own. The rest of the gap to the roofline is the disk that three nodes share.

## CPU that we failed to save

A follower's writer spent a fifth of its time finding requests in a Go map. Commit 3b4cbd3 put a direct-mapped array before the map
and reused empty pages. `BenchmarkStore` gave 3.7 and 4.4 µs per request with it, and 4.6 and 3.2 without. In a real leader at
15,000 requests/s, finding and adding requests took 0.39 s with it and 0.36 s without. It was reverted.

## Each part of `pacedfs`, and the prefetches, by itself

One writer makes a direct write of 64 KiB and an `fdatasync` every millisecond, as the log does, while a file of 256 MiB is written or deleted on the
same ext4 disk. Seven alternating runs at a load average of 55 to 60. Each figure is a run's longest sync, in ms:

| beside the writer | paced | not paced | time that it takes, paced and not, at the median |
| --- | --- | --- | --- |
| nothing | | 3, 7, 5, 3, 8, 8, 19 | |
| writing and syncing the file | 6, 6, 7, 7, 6, 7, 4 | 97, 149, 106, 75, 93, 99, 78 | 0.47 s, 0.50 s |
| deleting it | 113, 8, 4, 3, 3, 4, 4 | 20, 40, 17, 10, 34, 18, 22 | 0.39 s, 0.06 s |

Both stay. We have no cause for the 113; other programs used the disk. The paced writer had relied on Pebble's `SyncTo`, which is a full `fdatasync` on any
file system but ext4, as Pebble's own table writes were. `pacedfs` now calls `sync_file_range` for both. This machine has no XFS, so that gain is not measured.

The cache prefetches did not show. `BenchmarkStore` with 1.5 million requests, six alternating runs, CPU µs per request:

| variant | runs | median |
| --- | --- | --- |
| all prefetches | 5.2, 4.9, 5.0, 5.2, 4.2, 4.6 | 5.0 |
| without that of a request's key | 5.2, 4.2, 4.3, 5.6, 4.8, 4.6 | 4.7 |
| without those of the key, the request and its page | 4.2, 4.7, 3.7, 4.4, 4.5, 4.7 | 4.5 |
| without that of the hash index's slots before an insertion | 4.8, 5.1, 4.8, 5.2, 4.6, 3.1 | 4.8 |

In three profiles each, `state.apply` took 1.24 to 1.39 s with its prefetches and 1.02 to 1.15 s without. A loop over a hash index of 300,000
keys alone took 99 to 172 ns per insertion with the prefetch and 36 to 72 without, and 73 to 132 ns per lookup against 39 to 65. All were removed.

## Not done

- Raft copies each proposal, at 0.5 to 1 µs a request. Only a change of the library or placeholder entries would avoid it.
- Pebble rewrites every effect once, about 100 of the 1,440 bytes written per request. It moves a table instead only if a
  compaction has a single input, and each flush also yields a table of statistics and progress. Separating them changes the disk format.
- Two writes in flight on one node would break the rule that tells a torn write from corruption, and one disk queue would serve them in turn anyway.
