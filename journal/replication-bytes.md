# Bytes on a replication link

## Problem

On busy virtual machines, commits queued for up to 300 ms at a quarter of the reference per cell. Each request puts 1,126 bytes
on each follower's link, which is 17 MB/s. From 2,000 entries of such a run:

| record | bytes | of which random payload |
| --- | --- | --- |
| accept | 352 | 256 |
| checkpoint | 427 | 256, and 88 of effects |
| completion | 338 | 256 |

Each payload must be durable before its reply or its effect, so no encoding can save more than 30%.

## Options

| option | bytes per request | CPU per request and link | verdict |
| --- | --- | --- | --- |
| **S2, entry by entry** | 973 | 1.8 µs | Chosen. It needs no new disk format, and also shrinks payloads that are not random |
| S2's better mode | 955 | 8.1 µs | |
| zstd's fastest level | 951 | 22.6 µs | |
| short request IDs, and timings only since the checkpoint | about 1,050 | | The timings came with [disk format 3](entry-intervals.md#other-changes). Short IDs were not built |
| several connections | the same | | Not built. Raft needs entries in order, so each would wait for the slowest connection. And the [earlier runs](separate-machines.md) point to a limit per host, not per connection |
| one follower relays to the other | half of the leader's | | Not built. The quorum would no longer hide a slow follower |

A link compresses while its round trip is 5 ms or more, and for 30 s afterwards. The probes wait behind the entries, so a backlog turns it on within 0.6 s. On a fast link the bytes
cost less than compressing them.

**Not measured:** the effect on a host that is short of bandwidth. 14% helps only near the limit. Beyond it, the same round trip [moves the leadership](leader-health.md), and
more cells divide the bytes.
