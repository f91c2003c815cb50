# What the streams of a gateway share

One stream must not be able to take all of anything that a gateway or its link to a leader has.

**One rule** (`bytebudget.IsWithinShare`) covers every resource whose callers are refused: a stream gets more while it holds less than three times what is free. A single stream gets three quarters, and *n* busy ones leave 1/(3*n*+1). It needs one counter per stream, no configuration and no knowledge of the other streams. Nothing is evicted, so streams that arrive one after another can still fill a resource. Where that would refuse a submission, a further eighth is only for streams with a `reserved_rate`.

| resource | one stream | beyond it |
| --- | --- | --- |
| open calls of a cell | 1,048,576 | `overloaded` |
| lookup window of a cell | 512 | waits; streams take turns, and so do a stream's reads, waiting reads and detached calls |
| queue before that window | 64 MiB | `unknown`. Waiting reads and detached calls count only as open calls |
| connections that wait for an outcome | 20,480 of 32,768 | `overloaded`, and the connection closes |
| HTTP bodies | 384 of 512 MiB | `overloaded`, or `unavailable` for a bulk call |
| uploads, downloads | three quarters | `overloaded`, `unknown` |
| pages of feeds and failures | a quarter (`bytebudget.Budget`) | waits |
| outcomes at the leader, for one link | a turn for its lookups and one for its waiters | they wait; above 512 MiB in all, the link closes |
| submissions on the link | the credit of a grant | refused by admission |
| unread gRPC replies | 128 MiB per gRPC stream | it closes |
| waiters of one key, joined calls, hot keys | 1,024, 4,096, 1,024 | `unknown`, or the ordinary path |

The totals of the first three rose by a third, so that no single stream has a lower limit than before.

A submission and its two replies took about 4.1 µs in a route instead of 3.8, on a busy machine, with the same allocations.

**Still without a share.** Idle connections have no stream. Responses and unread replies count toward the 512 MiB by client, and their readers are disconnected once that is full. A gRPC stream that closes with an open call scans all open calls under the route's lock, and a failover sorts them under it. The buffer of 8 MiB that the GCS and Azure drivers take for a smaller upload is not charged.

**Rejected.** Dropping the outcomes above a share, for the gateway to read again, [lost them](bugs/NVG5-dropped-outcome-expired.md). A window in bytes at the gateway cannot know a reply's size, and does not cover waiters. Acknowledged credit from the gateway would have to follow the link's bandwidth-delay product, which the socket's buffer already does.
