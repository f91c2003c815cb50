# How much pooling is worth

**Problem.** One queue per stage in one large cell is a single point of load. Queues at the replicas, or several cells, would
spread it. What do they cost in replicas? Simulator, reference workload, 20 s runs, commit a287d15.

## A queue per replica

`slack:routed_ms=20` keeps the `slack` policy but gives each replica its own queue. A request goes to the less loaded of two
replicas, by reports that are up to 20 ms old. With a shared queue, `slack` holds at 760.

| replicas | 760 | 1,200 | 1,800 | 3,000 |
| --- | --- | --- | --- | --- |
| worst stream on time, seed 101 | 0% | 55.29% | 91.22% | 98.82% |

An urgent request waits for the batch that its replica is running, at every stage, instead of taking the next free replica of a
hundred. In an earlier run at 1,000 replicas that wait was 11 to 21 ms per stage, against 1 ms or less with the shared queue, and
batches were half the size. Its parameters were those tuned for the shared queue, so the gap is an upper bound.

## Several cells

| cells | 1 | 2 | 4 |
| --- | --- | --- | --- |
| fewest replicas, seeds 101 to 103 | 714 | 719 | 748 |

Two cells cost less than the noise of the search, and four about 5%: a cell of 180 replicas still pools well. So the queue stays
shared, and cells are the way to spread the load of a leader.
