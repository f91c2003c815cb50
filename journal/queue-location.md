# Where the queue lives

## Problem

Six stages, up to 1,500 replicas and 360,000 stage visits a second need a place where work waits. That place decides how
well batches can be formed, what a crash strands, and how many durable writes a request costs.

## Options

| option | evidence |
| --- | --- |
| A durable broker between each pair of stages | Seven replicated writes per request. NATS JetStream as this chain, with free stages and fsync on, was measured before this project at 8,100-11,300 requests/s and 1,250-1,760 µs of CPU each. It also orders by arrival, not by deadline |
| A queue in each replica, routed by load reports | Built as a baseline policy; the figures are in [baselines.md](baselines.md). A queue of a few items cannot group by deadline or size, and a crash strands all of it |
| A scheduler service beside the log, with its own election | Not built. It needs a second fencing mechanism and one more network hop for each accept and outcome |
| **One in-memory queue per stage, inside the Raft leader** | Chosen |

## Why

The Raft term already says who may dispatch, so a worker needs one rule: obey the highest term. Workers get a batch
just before they become free, so a crash strands at most the batches in flight and no load report exists to go stale.

A leader lives for one term and is thrown away whole. The next one is built from the ledger's unfinished requests. An
earlier sketch kept one scheduler per node and reset it; every field would have needed its own rule for what survives.

## What it costs

- Every stage's input and output crosses the leader, which makes it the bottleneck of a cell:
  see [leader-event-loop.md](leader-event-loop.md).
- A failover recomputes the work since each request's last checkpoint: see [logged-records.md](logged-records.md).
