# The dispatchers on separate machines

**Problem.** The reference should hold at 800 replicas on shared VMs, with no chosen hosts. The simulator gives 99.35% in the worst stream
there (round trip 2.6 ms, jitter 0.5, 4 ms commits), and 98.7% with 6 ms commits, so the target was marginal before any noise.

All runs below have 800 sleeping workers on 80 machines of one core, three load generators, three gateways on their own machines, four cells unless
stated, and 10 to 15 measured seconds. **Each row is one run, and steal varied between runs by more than most changes gain.** Only the large differences mean anything.
Most builds had histograms of each leg added. The final runs are in [performance.md](earlier-figures.md#separate-machines).

## Roofline

A request with a deadline of 150 ms spends 50 ms in setups and 7 ms on its own items. It makes 21 one-way trips and waits for two commits.

| leg | at the network's 2 ms round trip | measured p50, good run |
| --- | --- | --- |
| client, gateway and leader, both ways | 4 ms | 7 to 9 ms |
| leader to stage 1, and to stage 6 | 2 | 3.2 |
| four hops between stages | 8 | 12 |
| stages 5 and 6, through their collectors to the leader | 6 | 9.2 |
| two commits | 5 | 6 to 13, by cell |
| sum | 25 | 38 to 46 |

So about 50 ms remain for batching and for tails. Each leg has a p99 of 6 to 13 ms, and the tails of neighbouring legs come together, since they share a host.

| role, at 60,000 requests/s | its own loop | the process | the machine, with the kernel's network work |
| --- | --- | --- | --- |
| a stage's dispatcher: 5,500 batches/s, 11,000 packets/s sent | 0.26 cores | 0.6 to 0.85 on one thread | 2.0 to 2.7 |
| a leader of four: 11,000 packets/s sent | 0.3 | 1.6 to 1.9 | 2.8 to 3.5 |
| a follower | | | 0.9 to 1.4 |

In a dispatcher's profile, system calls take 24%, the scheduler 13%, decoding 13% and TLS 9%. The cost is per packet: at half the rate, leaders still used 2.0 to 2.6 cores.

## What was tried

| machines for log nodes and dispatchers | change | on time | worst or 150 ms streams |
| --- | --- | --- | --- |
| 3 cores | the released design, six cells | 73.6% | |
| 3 | first version | 73.5%, 76.6% | 12%, 26% |
| 5, three cells | | 89.3% | |
| 4 | no steering | 69.5% | |
| 4 | raw sockets, and one thread in the dispatchers | 82.2% | |
| 4 | those, 1.5 ms coalescing and a raised priority | 79.3% | |
| 4 | threads pinned to cores | 61.9% | |
| 4 | one thread in the log nodes | 62% | |
| 4 | half the rate on 400 replicas | 96.5% | 88% |
| 4 | eager steering, collectors | 67.8%, 73.9% | |
| 4 | steering by summed gain | 79.5% | 35 to 45% |
| 4 | the same with heaps of 4 GB | 78.4% | |
| 4 | the same without collectors and leader transfers | 71.9% | |
| 4 | fused, 750 replicas; with heaps of 4 GB | 96.0%; 98.6% | 85%; 94.2% |
| **8 and 6**, three cells, 10 hosts | heaps of 4 GB from here on; faster loops and a revised scheduler | 94.5% | 83.5% |
| the same, four cells | 1,000 replicas | 98.8% | 95.4% |
| the same | fused, 750 replicas | 99.92% | 99.67% |
| 16 hosts | one thread in the dispatchers | 96.9%, 92.3% (profiled) | 87.6%, 72.4% |
| the same | two threads | 93.8%, 97.8% | 77.2%, 91.1% |
| the same | three threads there and in the log nodes | 96.3% | 85.5% |
| the same | one thread, and at most 2,500 urgent batches/s instead of 4,500 | 87.8% | 66.7% |
| the same | two threads; spares ranked by their stalls; 12 more replicas for classify and 4 for scan | 98.6%, 98.1% | 93.9%, 93.0% |
| the same | moves only from a hop ratio of 1.7 instead of 1.3 | 94.8% | 81.8% |
| the same | fused, 680 replicas | 99.5% | 97.9% |

A further run of four cells on 10 hosts, the first on its machines, did not finish within its time slot and has no result.

## What it showed

- **The size of the VM mattered most, although the platform uses under 50 cores.** The tunnel that carries a VM's packets runs on that VM's share of the host.
  On 4 cores a leader lost 1.0 to 1.6 cores to steal. The change to 8 came together with other changes, so its gain alone is not known.
- **The stage before a checkpoint was the slowest hop,** at 7 to 14 ms against 2.5, since its host also split the outputs by cell. With its standby as a collector, it is 2.7 ms.
- **More replicas do not remove the misses.** At 1,000 the worst stream still lost 4.6%. They are tails of the path, not queues. Fusing removes eight of the 21 trips and four of the six hosts.
- **A stage that starts to move tends to keep moving.** It was usually the busiest one, classify, which reported hops of 5 to 14 ms on five hosts in a row. Some of those spares were
  already losing time to steal while idle, which the stall ratio now shows. A move also leaves a backlog that outlasts the 0.5 s for which hops are ignored.
- **The slowest part now is a leader on a busy host:** commits of 5 to 9 ms in one or two cells, against 2.8 to 3.3 ms in the others. Such a leader's stall ratio has a median of 0, so the
  rule in [leader-health.md](leader-health.md) does not fire, even with a threshold of 0.02.

## With burning workers

The first full-length run with burning workers (seed 811, fc1f56b) had 92.4% on time and 74.4% in the worst stream, with 29 moves. A host was judged 0.5 s after
a stage had arrived, and lost it again within a second or two: classify went 21, 22, 21, 20, 21, 27. Ignoring the hops of the first 2 s, staying for 3 s and tripling
the price of a move left 5 or 6 moves, and 86.7 to 94.9% in the worst stream. The three changes were measured only together.

A move still costs the 150 ms streams two or three seconds at 65 to 90%, often more than the slow host did. The cause is open:

- Guess: workers join the new dispatcher only between batches, so the planner sees a small pool and raises the price. Refuted: in the simulator a move costs almost
  nothing, and trusting the former worker count for 2 s instead of 0.2 s changed nothing.
- Guess, untested: a new standby collects at once, while hundreds of workers are still in their handshakes with it. Collectors did show delays of 170 ms. It could wait for its links.
- Guess, untested: the hypervisor takes a second or two to give a VM that was idle its cores.

Four runs have no result, through mistakes in the script that drove them: two time slots too short to check the histories (fused 750 on seed 811, and unfused on 812, which was repeated), and two
runs of the previous release whose binary had not been copied. They cost about 130 core-hours.

## Not tried

| idea | expected gain |
| --- | --- |
| make a move cheap, by the guesses above | most of the misses of the fused runs |
| move a leader whose commits are slower than the other cells' | 6 ms for a quarter to a half of the requests |
| urgent outputs from the worker straight to the leaders, without the collector | 4 ms, for about 4,000 more packets/s at each leader |
| cells by deadline class, so that the tight streams get the quietest leader | the same as the first, without moves |
| two dispatchers per stage, or urgent items by two paths | the tail of each hop |
| followers that announce commits to the gateways | one trip |
