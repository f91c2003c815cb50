# CPU and hand-offs of the log node and the gateway

## Problem

An idle cell with two gateways took 0.41 cores. Under load on shared virtual machines, a commit took 1.3 ms more than its two trips, and several times that on a
busy host, where waking an idle virtual CPU takes 0.2 to 3 ms.

All figures below are from one shared 32-core virtual machine, at a load average of 15 to 47.

## Roofline

At a quarter of the reference, 15,000 requests/s, messages set the cost and bytes do not. In profiles a socket write took about 30 µs and a synced write of the log
150 µs. Storing a request takes 5 µs, and copying and encrypting its 5 KB on a leader about 3. A read is taken as 15 µs.

| role | each second | estimated floor, µs per request | measured |
| --- | --- | --- | --- |
| follower | 1,170 synced writes, reads and acknowledgements | 21 | 32 to 49 |
| leader | 1,170 synced writes, about 9,000 socket writes and as many reads | 47 | 95 to 135 |
| two gateways | about 5,000 socket writes and as many reads | 17 | 36 to 50 |

Waking and parking threads is the largest part of the rest. These counts hardly grow with the rate, so the same cell costs far less per request at 60,000 requests/s.

## Hand-offs

A request went from a gateway link's reader to a lookup goroutine, the event loop and the encoder, and its commit from a follower link's reader to the loop and a link's writer.
Go runs the last goroutine that was woken on the waker's thread. The others wait for a second thread, and do so for long if the first enters the log's write.

Alternating whole runs told nothing: the same build varied by 40%. So one traced build switched between the variants every 200 ms, in two runs. Medians:

| variant | leader's cores | its context switches per second | commit, ms | kept |
| --- | --- | --- | --- | --- |
| with the hand-offs | 1.61, 1.75 | 13,800, 14,600 | 2.39, 2.67 | |
| the goroutine that posts an event runs the pass, proposes and writes | 1.54, 1.67 | 13,800, 14,500 | 2.40, 2.52 | yes |
| and the reader looks keys up | 1.45, 1.78 | 12,300, 14,700 | 2.37, 2.46 | yes, if the filters prove them new |
| that, with entries 1.5 ms apart instead of 0.75 | 1.36, 1.51 | 10,600, 11,800 | 2.92, 3.13 | no |
| that, with entries 0.25 ms apart | 1.58, 1.78 | 13,500, 14,100 | 2.13, 2.31 | no: followers cost 7 to 14% more, and accepts were no faster |
| that, with 3 threads instead of 10 | 1.24, 1.45 | 6,900, 9,800 | 2.51, 2.68 | no: a cell at the full rate needs more. `GOMAXPROCS` sets it |
| that, with 2 threads | 1.09 | 4,800 | 2.63 | no |

**We expected more.** The first change saves 4% in both runs, and the second is inside the noise. Both stay for hosts on which a wake-up is slow; that gain is not measured here.

A follower's reader still hands each entry to the write lane. It parks next, so the lane runs on its thread. A gateway at this load runs on one thread, where a hand-off costs nothing.

## A gateway with several cells

Four cells split a client's batch into messages of one or two requests, and gateways on separate machines handled 25,000 to 70,000 TCP segments a second. With more than one cell, a gateway now
writes to each leader and each client at most once per 0.5 ms, and a lone message does not wait. One run with such intervals, and with 3 threads per log node, had 99.39% in the worst stream
against 99.04% without, at less steal. That is inside the noise: **a gain is not shown**.

## An idle cell

Cores of three log nodes and two gateways, for `vireo up --workload demo` without load:

| change | cores | kept |
| --- | --- | --- |
| 4fdd9d6 | 0.41 | |
| the dispatcher has no stall monitor, and members probe their round trips | 0.33, 0.33 | |
| the Raft ticker is the stall monitor's timer | **0.27, 0.26** | yes |
| the same build, in the series of the rows below | 0.24 | |
| that ticker on a timerfd | 0.25 | no |
| Raft ticks, heartbeats and probes five times rarer | 0.19 | no |
| the gateways' demand and load timers five times rarer | 0.23; the gateways' part fell from 0.043 to 0.021 | no |
| one thread | 0.19 | no |

Each timer costs the Go runtime four to six context switches. Raft thus accounts for about a quarter of what is left, and the gateways' timers for an eighth. Slowing them in an idle
cell would save 0.07 cores, for a second set of timeouts in the failure detectors and older credit at the start of a burst.
