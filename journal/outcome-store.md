# Storing outcomes

## Problem

Every log node stores every outcome, and the leader looks up every new key. At 150,000 requests/s the budget
for all log nodes and gateways is 95 µs of CPU per request, and a day at peak is 5.2 billion records.

All figures are from one shared 32-core virtual machine at a load average of 50 to 100, where a dependent
cache miss costs about 400 ns. The versions in one table ran side by side, three times, so that they met the same noise.

## First design: everything in Pebble (commit eadca8e)

It followed the usual advice: no WAL, outcomes packed into 8 KiB blocks in expiry order, a separate index of
29-byte keys with Bloom filters and empty values, tables cut at prefix boundaries, blind deletes for expiry.

We expected that blocks in key order would only be moved by compaction. They were rewritten: 1,300 bytes written
for 515 kept after 2 million requests, and 1,645 after 6 million. A lookup of a new key took 3 to 5 µs at the smaller size
and 13 µs at the larger, mostly in the skip lists of the memtables, which no Bloom filter covers. Three nodes and the
lookup came to about 70 µs, before expiry doubles the index writes and before the tree has its real depth.

## Options

| option | verdict |
| --- | --- |
| Pebble's value separation | Not built. It removes the rewrites, about a quarter of the profile, and leaves the skip lists and tombstones |
| Sorted tables ingested into Pebble | Not built. It removes the skip lists, but each expiry is still a tombstone, and each lookup opens an iterator on every level |
| A filter in front of Pebble | Not built. It helps only the leader, and must be rebuilt from the whole index at each start |
| Segment files with our own index | Built, as `internal/recordstore`. Keys are random, of one width, never updated and expire in order, so most of an LSM tree is not needed |

The effect feed stays in Pebble: it has few keys, in order, and needs range reads.

## Each change by itself

`BenchmarkStore/retaining`, 2.25 million requests at 150,000/s, with 256-byte results and two effects. CPU is the
whole process less the generator, and includes collecting some of the generator's garbage. Ranges cover three runs.

| commit | change | CPU µs/request | in `Apply`, µs | new key, µs | bytes written |
| --- | --- | --- | --- | --- | --- |
| eadca8e | Pebble | 18.1-18.5 | 2.3 | 3.0-4.7 | 1,300 |
| a37b2a7 | segments, sorted runs, Bloom filters in memory | 9.7-10.7 | 2.3 | 0.6 | 622 |
| 3c9e40f | own hash table and paged request table in place of Go maps | 8.6-9.6 | 2.3 | 0.7-0.8 | 622 |
| bbda035 | records decoded by the writer, not by `Apply` | 8.7-9.4 | 0.17 | 0.5-0.8 | 623 |
| c5c3b68 | stage timings packed in the log | 7.9-8.8 | 0.18 | 0.6-0.8 | 625 |

A second set of three runs:

| commit | change | CPU µs/request |
| --- | --- | --- |
| c5c3b68 | as above | 7.1-8.5 |
| 1bf84fb | the writer works every 4 ms instead of for each entry | 7.1-7.4 |
| e701aca | digest, hash and key kept in the request table, and prefetched | 6.8-8.0 |
| 71dc7ea | accepts, checkpoints and outcomes stay encoded; no allocation per record | 4.6-5.1 |

A whole follower, Raft and TLS included, took 12.7 µs per accepted request at e701aca and 9.1 µs at 71dc7ea, in one
profile each of `throughput.json`. The first was taken earlier in its run, while more of the heap was still new.

The benchmark shows no gain for e701aca, because it completes requests in order. A real
follower spent a fifth of the writer's time following pointers from a request to its stream name, because real requests
finish out of order and long after they were decoded.

A key that exists costs 34 to 76 µs in both designs: two file reads, often from disk. Resends are rare, so we left it.

## Merging the index

`TestMergesKeepFewRunsAndRewriteLittle` plays a day at 60,000 requests/s through the merge rule, four runs at a time.

| the largest input may be | most runs at once | rewrites of an entry |
| --- | --- | --- |
| half of the total | 16 | 9.2 |
| a third of the total (chosen) | 19 | 6.7 |

Rewrites cost on every member and probes only on the leader. 131 of 100,000 absent keys pass one filter.

## Fifty million outcomes

At commit cf3b8af the store took 385 bytes of record, 18 of index and 112 of feed for each request, in 5 index runs.
The cell served 3 s after its start. It then ran the reference at 800 replicas twice, with 60,000 outcomes expiring each
second: no election, no violation, and a constant size. It did not hold its deadlines, and neither did an empty store
just before it: 63.5% against 65.6% on time, at a load average of 90. The 99th percentile of accept latency was worse, 256
against 80 ms. That comparison needs a quiet machine and remains open.

## Rebuilding a member

A wiped node received 5 GB (10 million outcomes) in 45 s under the reference load, and voted after 56 s. At that
rate a store above about 55 GB outlasts the 32 GiB of log that a leader keeps, and its receiver would start again for
ever. Since the files are immutable, the transfer now repeats with only the new ones until little is left.
With the same store, the rounds had 5.2, 1.8 and 0.3 GB, and the node voted after 62 s, 0.3 s after the last round. The
load ended about 6 s before that.

## Memory per outcome

In a ten-minute run the three log nodes grew by 0.8 GiB, although the filters of 36 million outcomes take 72 MB on each. The
filters were on the Go heap, where `GOGC=200` lets two bytes of garbage accumulate for each live one. They are now mapped
memory. One ledger, fed 36 million requests with empty results, in one run each; MiB, as means over 3.6 million:

| outcomes | on the heap: resident, live heap | mapped (1fe5e36): resident, live heap |
| --- | --- | --- |
| 3.6 million | 303, 81 | 288, 76 |
| 18 million | 403, 112 | 340, 81 |
| 36 million | 521, 147 | 382, 82 |

That is 7.1 and 3.0 bytes per outcome, and 2.4 in the second half of the later run. Three nodes at 7.1 bytes explain 0.7 of the
0.8 GiB. The growth ends when outcomes expire as fast as they arrive.

Mapping the index files instead would keep a follower's resident memory flat. We rejected it: nothing reads a follower's
filters, so the kernel would evict them first, and a new leader would start with a disk read for each filter and key.

## Not done

- Keys are not ordered by slot. Moving a slot would scan the segments, where each record has its digest.
- Results are not compressed, which Pebble did. Compressible results now take more disk.
- The disk per outcome stays at 403 bytes. Of those, 256 are the result, which the benchmark makes incompressible.

## Sizes at disk format 3

| on each log node | for each | at 256-byte results and 6 stages |
| --- | --- | --- |
| disk | retained outcome | 408 bytes: the result, about 11 bytes a stage, and about 85 bytes more. Results are not compressed |
| disk | effect | about 54 bytes for 44 bytes of data and a short key, after compression |
| memory | retained outcome | 2 bytes of Bloom filter, outside the Go heap. A merge of index files needs up to 2 GiB more |
