# A skeleton of the dispatchers

## Problem

With a dispatcher per stage, a request crosses six machines in series, and each millisecond on the path of a 150 ms request costs about
seven replicas. Before building it we had to know how a result should reach the next stage, how large a dispatcher's machine must be,
and whether moving a stage away from a slow machine works over all six hops.

## Method

`internal/bench/hopskeleton` (since removed; it last changed in 9e8ccce, and 4fdd9d6 has it) sends the real message pattern over TLS, with no scheduling or storage. Four cells create 60,000 items/s.
Each stage cuts them into 3,200 batches/s of uneven size, for 130 worker connections, with 700 B per item in and 350 B out. A batch
sleeps for 40 ms on average. The **path** is an item's time from its cell back to its cell, less its time in queues and asleep; it has
no commits. A **hop** is a dispatcher's round trip to a worker, less the sleep. A second is **bad** if its paths' p99 exceeds 40 ms.

The machines were VMs on shared hosts, taken as they came: six dispatcher machines each of 2, 3, 4 and 6 cores, four cells of 3 cores,
and 43 worker machines of one core. Their traffic passes through a tunnel on their own cores, so a real network is faster. The variants
of one table alternated in turns of 3 s (8 s for placement), and the first second of a turn was not measured. Times are in ms. Unless
stated, the dispatchers are the six of 3 cores. The samples are short, so differences under 1 ms at the median mean nothing.

## How a result reaches the next stage

- **Relayed.** A worker returns its result to its own dispatcher, which forwards the items over one connection.
- **Direct.** A worker sends the items to the next dispatcher, and an empty result to its own.

Three turns each:

| variant | path p50 | p90 | p99 | bad seconds | hop p50 | sent by a dispatcher |
| --- | --- | --- | --- | --- | --- | --- |
| relayed at once | 182 | 454 | 565 | 6/6 | 2.7 | 68 MB/s |
| relayed, one write per 0.3 ms | 49 | 438 | 491 | 6/6 | 2.6 | 74 |
| relayed, one write per 1 ms | 204 | 444 | 588 | 6/6 | 2.6 | 69 |
| relayed at once on 8 connections | 40 | 578 | 1,412 | 6/6 | 2.7 | 69 |
| those four with cubic instead of BBR | 82 to 217 | 245 to 438 | 432 to 1,179 | 6/6 | 2.7 | 66 to 79 |
| **direct** | 23.6 | 30.7 | 49.1 | 4/6 | 2.6 | 46 |
| direct, cubic | 23.3 | 29.3 | 38.1 | 1/6 | 2.5 | 46 |
| direct, `TCP_QUICKACK=0` | 23.7 | 30.4 | 42.5 | 4/6 | 2.6 | 46 |

Relaying did not carry the load, and the cells dropped up to a fifth of it. In the first run, before they could, the path grew to
seconds in every variant, since one's backlog reached the next. The hops stayed short while the round trip between two dispatchers
rose to as much as 356 ms. That link carries 42 MB/s, and the slowest of five limits the whole path; see [one connection](#one-connection).

Fewer bytes separate that limit from the cost of the design. Path p50/p99, two turns each, relayed with one write per 0.3 ms:

| bytes per item | relayed, 3 cores | direct, 3 cores | relayed, 4 cores | direct, 4 cores | busy cores, direct |
| --- | --- | --- | --- | --- | --- |
| 700 in, 350 out | 344/708 | 24.4/45.7 | 81.5/355 | 33.9/58.1 | 1.55 |
| 350, 175 | 31.8/308 | 20.0/34.2 | 36.7/63.3 | 31.1/51.6 | 1.45 |
| 20, 10 | 26.3/39.8 | 18.4/29.2 | 31.3/51.7 | 26.3/40.2 | 1.40 |

Relaying has 19 one-way trips against 14, and the five cost 5 to 8 ms even with no payload. With two dispatchers per stage it was
stable, at 30.8/51.5 against 24.3/47.6. **Results should go directly to the next dispatcher.**

## Machines and rates

Direct, three turns each:

| dispatchers | batches/s | path p50 | p90 | p99 | bad seconds | hop p50/p99 | busy cores | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 cores | 2,000 | 41.6 | 71.2 | 112 | 6/6 | 3.2/28 | 1.16 | 0.12 |
| 2 cores | 3,200 | 72.7 | 113 | 150 | 6/6 | 4.4/42 | 1.26 | 0.23 |
| 2 cores | 5,000 | 132 | 194 | 259 | 6/6 | 9.1/66 | 1.27 | 0.33 |
| 3 cores | 2,000 | 24.8 | 32.3 | 44.0 | 4/6 | 2.7/8.9 | 1.31 | 0.13 |
| **3 cores** | 3,200 | 24.2 | 32.9 | 42.3 | 3/6 | 2.7/9.2 | 1.49 | 0.13 |
| 3 cores | 5,000 | 24.3 | 32.1 | 44.7 | 4/6 | 2.8/9.9 | 1.69 | 0.07 |
| 3 cores, 8,000 items/s | 320 | 22.4 | 27.4 | 32.6 | 0/6 | 2.7/6.8 | 0.55 | 0.08 |
| 3 cores, writes to cells at once instead of per 1 ms | 3,200 | 23.9 | 31.9 | 41.6 | 4/6 | 2.8/9.4 | 1.52 | 0.13 |
| 4 cores | 3,200 | 43.8 | 62.4 | 84.7 | 6/6 | 3.3/20 | 1.64 | 0.36 |
| 6 cores | 3,200 | 28.3 | 36.9 | 47.3 | 6/6 | 2.9/9.8 | 1.85 | 0.45 |
| two per stage, of 2 and 3 cores | 3,200 | 24.3 | 33.4 | 47.6 | 6/6 | 2.6/9.9 | 1.07 each | 0.11 |

- **Three cores are enough, and two are not.** The row for 4 cores shows its hosts and not its size: those six machines had hops from
  2.4 to 9.5. The skeleton does no scheduling, so the product has less room.
- **The path is mostly the network's floor**, about 1.6 ms a trip. A tenth of the batches gains only 2 ms, so capping the batch rate
  below 5,000/s or coalescing writes gains nothing on 3 cores.
- In a later series of four turns, the baseline gave 23.8/41.6, and cubic 23.6/40.0, so its gain above was noise. With cubic, half the bytes gave
  21.2/34.7, two dispatchers per stage (3 and 4 cores) 25.5/45.0, and two stages on each machine of 6 cores 34.5/64.9.
- **CPU is spent per packet.** Removing the payload saves 10% of it. A further 1,000 batches/s cost about 0.13 cores.
- **Half of the packets are pure ACKs.** A dispatcher made 3,850 writes/s and sent 7,800 packets/s. `TCP_QUICKACK=0` after each read
  left 6,900, and changed neither CPU nor delay.

**Wrong guess: a vCPU that never halts answers sooner.** Spinners of idle priority on every core, four turns each:

| spinners on | path p50 | p99 | hop p50/p99 |
| --- | --- | --- | --- |
| no machine | 23.7 | 36.6 | 2.6/8.1 |
| dispatchers | 74.2 | 149 | 5.6/39 |
| workers | 36.7 | 84.9 | 3.1/27 |
| both | 88.8 | 173 | 7.9/46 |

A dispatcher's steal rose from 0.12 to 0.53 cores. Busy-polling a socket would keep a core busy in the same way, and was not tried.

## Moving a stage

One node sends a heartbeat to every dispatcher machine each 25 ms. A stage moves when the mean round trip of its machine over a window
exceeds that of the best spare by a margin. An unanswered heartbeat counts with its age, and at most one stage moves per window. A move is
free here: connections are open, and a new dispatcher has nothing to learn. Direct, with cubic, three turns each:

| start on | spares | window | margin | path p50 | p90 | p99 | bad seconds | moves |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 cores (noisy hosts) | 0 | | | 38.2 | 61.0 | 181 | 21/21 | |
| | 3 | 0.1 s | 4 | 23.3 | 31.4 | 59.9 | 9/21 | 15 |
| | 3 | 0.5 s | 1.5 | 23.5 | 34.0 | 93.6 | 16/21 | 14 |
| | 3 | 2 s | 1 | 23.1 | 35.1 | 368 | 15/21 | 8 |
| | 6 | 0.5 s | 1.5 | 21.2 | 26.9 | 33.9 | 1/21 | 7 |
| 3 cores | 0 | | | 25.0 | 33.1 | 58.3 | 14/21 | |
| | 2 | 0.5 s | 1.5 | **20.9** | 26.4 | **34.0** | 1/21 | 5 |

Moving works over all six hops, and gains more than anything but the direct path. Most of the gain is from leaving hosts that stayed slow for the
whole quarter of an hour. The last row is favourable: its two spares were picked by hand, and were the best machines of 4 cores. Three
spares were too few for the noisy six, so plan for four or more. The three windows cannot be ranked from so few turns.

Rank correlation of each signal with the machine's mean hop in the next 2 s, in the same run:

| signal | loaded machine (769 samples) | spare that then got a stage (39) |
| --- | --- | --- |
| mean heartbeat round trip over 0.1 s, 0.5 s, 2 s | 0.49, 0.62, 0.71 | 0.02, 0.30, 0.47 |
| its maximum over 0.5 s | 0.41 | 0.10 |
| steal over 1 s | 0.70 | **0.76** |
| the machine's own mean hop over 0.5 s | **0.86** | |

Medians predicted no better than means. The heartbeats' round trip was about 4.5 ms even to idle machines, probably because one sender of two
cores wrote all 28 at once; that weakens this signal.

## One connection

A leader replicates to each follower over one connection. A throwaway program sent a paced stream without TLS between nine pairs of machines of 3 to 6 cores,
for 4 s per setting, once. The table counts the pairs whose median round trip stayed under 10 ms.

| MB/s | 11 | 17 | 23 | 34 | 50 | 80 |
| --- | --- | --- | --- | --- | --- | --- |
| BBR | 9 | 9 | 8 | 8 | 5 | 4 |
| cubic | | | 8 | 8 | 6 | 4 |
| cubic, socket buffers of 4 MiB | | | | | 5 | 4 |
| cubic, four connections | | | | | 8 | 6 |

The limit depends on the hosts, from about 20 MB/s to over 80, and no socket option moves it. **Wrong guess:** since eight connections did not
rescue relaying, the limit was taken for that of a pair of machines. Four connections do raise it, although not on every pair. Its cause was not found.

## Cells

The stand-in for a leader that no longer schedules was 16da6b6 with two nearly free stages, one `transactional` and one `idempotent`, and twelve
workers. Five such cells ran at once, each with a gateway on its client's machine, for 10 s per run. Each figure is one run's median time to an accept.

| requests/s in the cell | leader sends | log nodes of 2 cores | 3 cores | 4 cores |
| --- | --- | --- | --- | --- |
| 10,000 | 32 MB/s | 8.3, 8.4 | 7.4, 7.4, 8.4, 8.8 | 6.2, 6.7, 9.6, 10.0 |
| **15,000** | 47 | 9.7, 15.2 | **6.8, 7.0, 9.7, 11.4** | 7.6, 8.3, 8.7, 20.5 |
| 20,000 | 63 | 10.8, 12.5 | 8.1, 9.0, 9.2, 9.3 | 7.4, 7.8, 11.0, 18.7 |
| 30,000 | 94 | 15.4 | 11.0, 15.1 | 8.4, 9.6 |

A leader of 3 or 4 cores kept 1.6 to 2.3 busy at every rate, and a follower about 0.8. The host matters more than the rate or the size: the two slowest runs had
0.7 and 0.4 cores of steal on their leader. Four cells keep each connection near the 17 MB/s that every pair carried.

## Burning workers

The reference at 2.8% of its rate on 30 pinned workers, with 16da6b6, alternating:

| workers on a machine | measured over modelled time | worst stream on time |
| --- | --- | --- |
| **5 on 6 cores** | 1.016, 1.021, 1.018 | 98.1%, 98.6%, 96.5% |
| 6 on 6 cores | 1.031, 1.040, 1.037 | 97.3%, 84.0%, 93.5% |
| 2 on 2 and up to 4 on 4 cores | 1.041 | 91.7% |
| 1 on 1 core | 1.063, 1.063 | 92.3%, 78.6% |

## Layout

These results suggest, within 80 cores: four cells of three log nodes with 3 cores each, ten dispatcher machines of 3 cores, and three gateways of 4 cores.
At 60,000 requests/s each such gateway kept 1.7 cores busy.

## The skeleton against the product

The first version with dispatchers, ce84878, did not hold the reference on that layout. Each row is one run of 15 s, with 800 sleeping workers on 40
machines of one core and three remote gateways. No rule was violated.

| cells | cores of a log node and a dispatcher | dispatchers | on time | 150 ms streams | accept p50 | overhead p50/p99 | leadership transfers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 3 | 9 | 73.5%, 76.6% | 12%, 26% | 17.4, 14.3 | 92/172, 78/168 | 0, 2 |
| 3 | 3 | 9 | 66.0% | 6% | 15.7 | 110/377 | 5 |
| 3 | 5 | 6 | 89.3% | 70% | 11.0 | 58/135 | 0 |
| 2 | 5 | 6 | 62.0% | 5% | 13.1 | 112/487 | 0 |

**Wrong guess: three cores are enough.** They are for the skeleton. The product's dispatcher sent up to 65 MB/s in 10,500 packets/s, against 46 and 7,800, and
its machine kept 1.9 cores busy, 1.2 of them for the tunnel. The threads of a leader's or a dispatcher's machine waited 3.3 to 3.8 core-seconds per second
for a core on 3 cores, and 1.4 to 2.9 on 5. The packed workers waited as well, about 2 ms per batch, which makes every row pessimistic.

The last two stages' dispatchers sent about 21 and 16 MB/s to each of four leaders, which is the limit of the slowest [connection](#one-connection). With three
cells the fifth stage moved seven times in 11 s, and each new host then looked slow, probably because its probes wait behind its own data.
