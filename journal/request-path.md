# Where a request's time goes on separate machines

## Problem

At 4fdd9d6 the reference missed at 800 replicas on shared VMs, with 87 to 95% of the worst stream on time. Totals could not say why: hosts vary more
than most changes gain. So 25 runs were traced, one request in 64 at every process, with each machine's clock offset and steal.

## The path at 4fdd9d6

Milliseconds of a 150 ms request, in eight runs with sleeping workers.

| part | median | mean |
| --- | --- | --- |
| six batches | 77 | 79 |
| client, gateway and leader, both ways | 5.9 | 7.0 |
| leader to a dispatcher, twice | 3.4 | 3.9 |
| six queues, trips to a worker and waits there | 8.6 | 13.2 |
| worker to the next dispatcher, four times | 5.5 | 7.2 |
| worker to a collector and on to the leader, twice | 6.7 | 8.5 |
| two commits | 7.5 | 8.8 |

The whole took 120 to 133 ms at the median. The workload stalls 1.2% of the requests for 30 ms, so a median above 120 ms leaves no room for anything else.

The misses had five causes:

1. A leader on a host with much steal. Its cell had 7.9% late where the others had 1.2 to 1.6%, and once 70%.
2. A dispatcher, or one link to it, that slowed for 50 to 500 ms. That ends before a move can begin.
3. The moves themselves. One stage had six hosts in 20 s.
4. Stalled batches, whose hedge came after the stall had ended.
5. A fixed limit on the batch rate, which kept spare replicas from shortening batches.

## Trials

The worst stream's share on time, in pairs with the same seed and machines.

| change | without | with |
| --- | --- | --- |
| no moves | 96.2 | 73.0 |
| leaders leave a host with steal | 84.8, 96.1 | 97.6, 97.6 |
| on top of that, hedges after 7 ms, and nearly lone batches for requests that are 15 ms behind | 97.7, 92.5, 98.97 | 98.2, 93.5, 99.3 |
| dispatchers placed by steal too, a wrong guess | 98.6, 98.9, 93.8 | 92.9, 97.3, 96.3 |

Replaying the recorded delays of 36 hosts, with each 10 ms of traffic sent to the better of two, cut the paths above 40 ms from 0.78% to 0.08%.
A model of batches that pass from worker to worker, all chosen in advance, needed 820 replicas, and was not built.

## Choice

[Leaders on the best hosts](leader-health.md), [two shards per stage](shards.md), [a price from the platform's load](platform-load.md), and work on the [tails](tails.md).
