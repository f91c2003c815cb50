# Machines that host all stages, on separate VMs

## Questions, written before each set of VMs was borrowed

1. Loopback hides the cost and the delay of a packet, and machines that host all stages have never run on VMs. Does `reference` hold with about 700 slots and 100 cores of platform machines,
   with how many cells and dispatchers, and where does a 150 ms request spend its time? Sleeping workers suffice: 73 VMs, 212 cores.
2. The first set gave 92 to 96% with 43 ms outside handlers. Which legs hold that time, and what do 32 more slots, more cells or gateways on the clients' machines buy? The same size, traced.
3. Partitions have only run on one machine, which cannot carry `large`. Does the cost per request stay constant with two and with five of them, does `large` hold, and is the history clean after a tenth of the machines is lost?
   Sleeping workers: about 250 VMs, 740 cores. More VMs would only divide the same worker processes further.
4. What do shorter lingers, gateways by hash range and the avoidance of slow hosts each gain on `reference`? The second set's size, in alternating runs.
5. In the fourth set all three hosts of one cell were busy. With a cell's members on VMs that are not adjacent, does `reference` hold as the VMs come, and does it if the busiest quarter are returned? About 80 VMs, 250 cores.
