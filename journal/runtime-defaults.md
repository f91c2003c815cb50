# Default threads and heaps

## Problem

The runs on separate machines used `--reserve-heap-mib 4000` on log nodes and dispatchers, 2000 on gateways, and `GOMAXPROCS` of 3 on log nodes and 2 on dispatchers. The defaults there
were 351, 469 and 0 MiB, with 8 threads on a log node and one on a dispatcher. In [single runs](shards.md#measurements) the worst stream had 98.70% with the defaults and 99.04 to 99.39% with
those settings, and on busier hosts 58.3% against 72.9%. That is weak evidence, but a user of the defaults should get what was measured.

The old defaults suit `vireo up`, where twenty nodes share the memory, and where a dispatcher's second thread takes CPU from the workers.

## Options

| question | option | verdict |
| --- | --- | --- |
| Is the machine shared? | `plan` prints the flags, and the defaults stay | Whoever does not copy them gets the worse result |
| | count the other nodes' processes | It misses other containers, and nodes that start later |
| | **dedicated unless `VIREO_SHARED_MACHINE` is set** | Chosen. An older build ignores a variable, where it would refuse a flag. A pod without a memory limit sees its neighbours' memory, so it counts as shared |
| Nodes that start together all see the same free memory | a small share for each | It needs a machine of 64 GB for a heap of 4 |
| | **stop once half of the free memory is gone** | Chosen. It is checked every 4 MiB, and holds for any number of nodes that start together |
| A log node's threads | by the reserved rate | Traffic may be far above its reservations, and three threads would then limit the throughput |
| | **3/8 of the cores, and all ten while those are saturated** | Chosen. The gateway's governor already did this for one thread. From 27 cores on, nothing changes |

The default heap is reserved once the chain is known, while the node serves. A node has all its threads meanwhile, since the page faults occupy one.

## Measurements

Resident memory with the reference's reservations and one cell, without load:

| | log node | dispatcher | gateway |
| --- | --- | --- | --- |
| shared | 0.9 GB | 0.5 GB | 0.06 GB |
| dedicated | 4.3 GB | 3.9 GB | 2.0 GB |

The defaults have not been compared with the fixed settings on separate machines. They differ in that a saturated node gets more threads, and that a restarted node serves before its heap is resident.
