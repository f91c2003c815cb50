# The reference on separate machines

## Problem

On one machine a hop costs a fraction of a millisecond. The goal was to hold the reference at 800 replicas with a
real network between all nodes. It was missed. The figures are in
[docs/performance.md](../docs/performance.md#separate-machines); this entry has the order in which they were found.

Every row is one run of 14 s at 60,000 requests/s with 800 replicas, on VMs whose traffic passes through a tunnel on
their own cores. Speeds vary between runs, so only large differences mean anything.

## Bottlenecks, in order

| step | layout | on time | what limited it |
| --- | --- | --- | --- |
| 1 | one cell; 160 sleeping workers on each of five machines | 46.0% | the leader sent 323 MB/s and its 8 cores were 81% busy. Accepts took 57 ms |
| 2 | three cells sharing the three log machines | 49.0% | two leaders were elected on one machine, which sent 216 MB/s. Accepts took 46 ms |
| 3 | four cells on twelve log machines | 71.1% | a leader sent 85 MB/s. The round trip from a worker machine was 12 to 14 ms |
| 4 | as 3, with 8 burning workers on each of 100 machines | 66.2% | round trips of 13 to 27 ms, and stages 1.086 times slower than modelled: the tunnel has no core of its own |
| 5 | as 4, sleeping | 76.0% | round trips of 7 to 15 ms from a machine that was 97% idle |

Steps 1 to 3 ran 85dff17, and steps 4 and 5 ran 230ea91.

- **Bytes.** A request costs its leader about 6 KB of outgoing traffic with 256-byte payloads. Each of six stages
  is sent the payload, the key and the previous output, and two followers are sent every record.
- **Wrong guess: packed workers.** After step 3 the long round trips were blamed on 160 workers sharing one tunnel.
  Step 5 shows the same delay from an idle machine, which points to the leader's side. That machine was 71% busy,
  27 points of it stolen by the host. TCP's estimate includes delayed acknowledgements, so it overstates a hop.
- **More cells** relieve the leaders but shrink the pools. Six cells and 975 replicas gave 91.3%, with every
  deadline above 200 ms at 99.3% or more. That run changed both numbers, so neither gain is known by itself.

## Why 150 ms does not fit

Every stage's result returns to the leader before the next stage gets it. A request pays six round trips between
leader and workers, two commits after its accept, and the path from client to gateway to leader and back. Setup
alone takes 50 ms of the 150. The simulator agrees in kind: it needs 817 replicas at a 2 ms round trip and 4 ms
commits, and finds no fleet at 3 ms and 6 ms with the same jitter. No run held, so the simulator's fleet sizes were
not checked against a measured minimum.

Not built, in the order of expected gain:

1. Send a stage's output straight to a worker that the leader has reserved for the next stage. It halves the hops
   of urgent requests, at the cost of late binding for them.
2. Send each worker only what it lacks. The payload goes out six times.
3. Spread leaders over machines when cells share them; elections ignore placement.

## Faults

No rule was violated in any run. One result was worse than planned. Six seconds after a follower restarted from a
power loss, at 15,000 requests/s, it was still a learner, about 900 entries behind. The leader's power loss then
left one voter of two, and the cell refused everything for 3 s, until the leader's machine was back. That is the
specified behaviour for two failures in three members, but the catch-up was slow; later in the same run another
follower took 1.9 s. The cause was not found. `vireo status --safe-to-stop` guards planned restarts against it.

Losing 98 of 975 workers did not lower the on-time share. Total queue length rose to about 2,700 at first, and to
11,700 during a burst of traffic nine seconds later; it was back at 1,500 within 3 s of their restart. The fault took
8 s to reach all 98 machines, so this is not a test of a simultaneous loss.
