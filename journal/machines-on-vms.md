# Machines that host all stages, on separate VMs

**Problem.** Loopback hides the cost and the delay of a packet, and neither machines that host all stages nor partitions had run on VMs. [The table of where the time goes](time-on-vms.md) comes from these runs.

**Method.** AMD EPYC VMs on shared hosts, whose traffic passes through a tunnel on their own cores. The shortest round trip is 1 ms, and the median about 2.6. Each set of VMs was new. Log nodes have 4 cores,
and gateways and dispatchers 3, or 4 in the first set. There are four cells, four gateways and six dispatchers unless a row says otherwise, so 78 cores. Workers sleep, with two machines of 8 slots on each VM of 2 cores.
Each run has 8 s of warm-up and 16 or 20 s of measurement, with default settings. Each question was written before its VMs were borrowed, and no run is left out.

No run violated a safety rule. The last stage's effects were not checked, nor the effect feed from the third set on, except in the run with faults.
The columns are the percentages on time of the worst stream, of the 150 ms streams and of all requests; the percentage refused; the 150 ms streams' median and p99 in ms; and the platform's cores in use and stolen, tunnels included.

## 1. Does `reference` hold, and with which platform?

6ff22a32, 704 slots, seed 91001.

| run | worst | tight | all | refused | ms | cores | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| four dispatchers | 92.35 | 94.30 | 98.14 | 0.0 | 134, 173 | 23 | 9 |
| eight | 95.96 | 96.83 | 99.01 | 0.0 | 129, 161 | 22 | 6 |
| four, machines of 16 slots | 91.06 | 93.66 | 96.78 | 1.7 | 135, 171 | 22 | 8 |
| four, two cells | 50.39 | 73.47 | 90.56 | 1.0 | 138, 273 | 18 | 4 |
| four, one cell | 8.16 | 12.47 | 62.68 | 22.4 | 211, 560 | 15 | 3 |
| no dispatchers | 0.15 | 1.15 | 47.11 | 43.5 | 673, 1042 | 17 | 8 |
| eight, workers of one stage with 8 slots | 69.59 | 70.21 | 89.52 | 7.5 | 137, 179 | 30 | 12 |

A leader of more than 15,000 to 20,000 requests/s is too slow here, although it has idle cores: its tunnel carries 3.4 KB per request. Without dispatchers, five stages sat on one follower with 1.9 stolen cores, and never moved.
An earlier count of 15 TCP segments per request was the tunnel's, at its own MTU of 1,400. The product sends 1.3 packets.

## 2. Which legs hold the time?

cfa81d7d, seed 91002.

| run | worst | tight | all | refused | ms | cores | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 720 slots, traced | 90.11 | 91.08 | 96.86 | 1.1 | 126, 265 | 20 | 6 |
| 720; three of four load generators reported | 91.56 | 94.76 | 98.25 | 0.0 | 127, 259 | 19 | 5 |
| 768, traced | 98.16 | 98.91 | 99.63 | 0.0 | 125, 153 | 20 | 10 |
| 720, gateways on the clients' machines, which are not counted | 97.00 | 97.30 | 99.06 | 0.1 | 125, 167 | 15 | 5 |
| 720, eight cells on the same twelve VMs | 92.51 | 93.75 | 98.02 | 0.0 | 131, 185 | 26 | 8 |
| 736, three cells | 96.38 | 98.32 | 99.23 | 0.1 | 121, 164 | 15 | 3 |

Good seconds had 99.3 to 99.9%. The bad ones came from [a leader that stayed on a busy host](leader-health.md#the-present-steal-squared). [The trace](path-trace.md) also led to shorter lingers.

## 3. Do partitions scale?

9b2df886, seed 91003, on 215 VMs of an older processor, which needed about a fifth more CPU per request. A partition has three cells, five dispatchers and 736 slots on machines of 16.

| run | worst | tight | all | refused | ms | cores | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `reference`, one partition, 4 gateways | 65.50 | 77.69 | 93.46 | 4.6 | 130, 200 | 23 | 6 |
| `large` at 120,000/s, two, 7 gateways | 81.03 | 86.35 | 94.38 | 1.7 | 135, 240 | 49 | 8 |
| `large`, five, 16 gateways, traced | 39.85 | 45.68 | 78.59 | 12.9 | 143, 301 | 129 | 19 |
| the same; 22 VMs' programs are killed or stopped after 6 s | 26.30 | 29.73 | 63.16 | 28.2 | 147, 580 | 117 | 19 |

Cores per offered request grow by 1.07 and 1.13 times, but the gateways saturate: each talked to all 15 leaders. Clients now [choose them by hash range](gateway-choice.md#gateways-by-hash-range).
After the loss of a tenth of the machines, with eight elections, none of 7.2 million requests failed or stayed unknown.

## 4. What does each change gain?

720 slots and five dispatchers. Each build adds to the one before; the runs went down the table with seed 91004, and up with 91005.

| build | worst | tight | all | refused | ms | cores | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 72261e5b | 59.75 | 68.17 | 81.02 | 15.3 | 137, 557 | 22 | 11 |
|  | 46.08 | 49.00 | 82.97 | 8.6 | 141, 442 | 22 | 16 |
| shorter lingers | 61.80 | 67.36 | 83.27 | 11.6 | 137, 411 | 26 | 13 |
|  | 64.26 | 67.89 | 84.70 | 11.8 | 132, 251 | 26 | 16 |
| gateways by hash range | 59.28 | 62.12 | 66.96 | 32.1 | 125, 191 | 23 | 14 |
|  | 68.12 | 71.32 | 87.05 | 10.2 | 125, 237 | 24 | 14 |
| slow hosts are avoided | 72.52 | 72.99 | 83.13 | 15.0 | 115, 189 | 24 | 12 |
|  | 72.34 | 73.12 | 84.55 | 13.1 | 122, 200 | 24 | 13 |

The three members of one cell were adjacent VMs, and from the fourth run on all had a steal ratio near 0.65. Its tight requests were refused, so 75% was the ceiling, and the last build reaches it in most seconds.
**A cell is as good as its best host, and its keys cannot go elsewhere.** Later sets spread each cell's members over VMs that are not adjacent.

## 5. Does it help to return the busiest VMs?

720 slots. A probe of 10 s measured each VM's steal; *selected* leaves out the worst quarter of each role. *New* is fa343d4a with the pending changes of set 4, and *quotas* adds those to admission.

| run | worst | tight | all | refused | ms | cores | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| new, seed 91006 | 68.59 | 70.60 | 88.13 | 4.2 | 138, 296 | 26 | 12 |
| new, selected, traced | 53.94 | 71.38 | 83.26 | 12.1 | 131, 586 | 25 | 11 |
| quotas, selected | 74.43 | 81.10 | 87.50 | 9.4 | 127, 285 | 24 | 10 |
| quotas, seed 91007 | 80.84 | 86.98 | 93.35 | 3.3 | 130, 241 | 25 | 11 |
| new, traced | 81.43 | 89.74 | 93.66 | 3.9 | 125, 226 | 25 | 12 |
| new, selected, profiled | 71.58 | 79.30 | 87.84 | 7.6 | 131, 290 | 24 | 12 |
| new, selected, three cells and 736 slots | 76.68 | 80.44 | 92.93 | 0.7 | 132, 337 | 22 | 6 |
| 6ff22a32, selected, seed 91008 | 82.28 | 89.99 | 93.42 | 4.7 | 133, 225 | 22 | 10 |
| 9b2df886 | 72.96 | 79.20 | 91.28 | 2.6 | 138, 269 | 24 | 9 |
| new | 82.91 | 88.18 | 95.29 | 1.3 | 131, 200 | 25 | 7 |
| 6ff22a32 | 65.77 | 73.47 | 86.18 | 8.2 | 139, 404 | 22 | 14 |
| 9b2df886 | 68.07 | 69.98 | 88.15 | 7.3 | 136, 285 | 21 | 11 |
| new | 84.92 | 89.16 | 95.52 | 1.6 | 128, 196 | 25 | 8 |

**Wrong guess:** selection does not help, since a host's steal changes within a minute. **Wrong guess:** that the fall since the second set was a regression. The old commit does as badly on these VMs, which were busier.
The rule for leaders shows no gain by itself in its two pairs here, where the dispatchers were the worst leg.

## 6. Does it hold with workers that burn their CPU, and if not, with how many more slots?

147 VMs. Each worker VM has 8 cores and 7 slots, which are not pinned. The build is 282c66fc with bdc1d324. The rows are in the order of the runs. On machines, handlers took 1.05 to 1.06 times the modelled time, which is their steal.

| run | worst | tight | all | refused | ms | cores | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 721 slots, seed 92001, traced | 95.10 | 97.79 | 99.08 | 0.1 | 121, 165 | 22 | 10 |
| 6f4d295, 840 | 46.26 | 56.00 | 87.00 | 10.1 | 133, 295 | 31 | 9 |
| 721, seed 92002 | 97.49 | 97.67 | 98.80 | 0.0 | 124, 164 | 22 | 7 |
| 840, traced | 98.66 | 98.94 | 99.51 | 0.0 | 111, 151 | 21 | 7 |
| 721, seed 92003 | 90.10 | 92.93 | 96.85 | 0.2 | 127, 195 | 21 | 7 |
| 840, one stage per slot | 50.62 | 66.48 | 87.56 | 7.5 | 137, 362 | 27 | 9 |
| 840 | 97.76 | 98.50 | 99.35 | 0.0 | 112, 156 | 21 | 10 |

No run holds. The platform sends 75,000 packets a second, against 158,000 at 6f4d295, and a request spends 32 ms outside its queues and handlers, against 58.

## 7. With gateways by hash range, does `large` hold, and at what cost per request?

The same build on 241 VMs: five partitions with the platform of set 6 each, and 3,680 sleeping slots on machines of 16.

| run | worst | tight | all | refused | ms | cores | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| seed 92004, traced | 45.17 | 51.28 | 82.72 | 9.4 | 140, 622 | 146 | 60 |
| seed 92005; 24 VMs' programs are killed or stopped after 6 s | 45.02 | 49.10 | 79.09 | 12.3 | 142, 526 | 141 | 51 |

**It does not, and the hash ranges hardly helped.** A gateway still handled 23,000 packets a second, and a message to a leader had 11 requests instead of 6. Cores per offered request are 1.35 times those of set 6, on other and busier VMs.
Twelve clients and twenty gateways are still all pairs. We also suspect a feedback: calls that skip a slow gateway rotate over all others, which gives each more leaders and makes it slow. It is not measured.
The next trials are a skip to the neighbouring range only, and gateways on the clients' machines. With the faults and twelve elections, none of 7.2 million requests failed or stayed unknown.

## 8. Does a gateway on each client's machine remove the bad seconds, and how many slots does that layout need?

In the traced run of set 6 with 840 slots, 27 of the 53 slowest requests had their worst leg at a gateway's machine or between it and a leader. One machine cannot show this, since all its processes stall together.
33aa53ff on 93 VMs, seed 97001 and then 97011 to 97014. *Own gateway* means that each client sent only to one on its machine, which the last two columns omit.

| run | worst | tight | all | refused | ms | cores | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 720 slots | 74.93 | 82.38 | 94.81 | 3.2 | 121, 182 | 24 | 13 |
| 720, own gateway | 44.55 | 57.84 | 84.83 | 12.0 | 120, 284 | 19 | 15 |
| 840 | 55.65 | 62.71 | 80.45 | 9.9 | 130, 1562 | 24 | 17 |
| 840, own gateway | 69.21 | 73.34 | 90.45 | 4.1 | 124, 854 | 20 | 14 |
| 1,040 | 89.53 | 92.30 | 97.77 | 1.1 | 110, 186 | 25 | 14 |
| 1,040, own gateway | 81.68 | 88.75 | 94.16 | 2.5 | 118, 722 | 20 | 13 |
| 840, traced | 87.50 | 93.02 | 98.03 | 1.6 | 112, 156 | 24 | 12 |
| | 91.53 | 95.55 | 98.61 | 0.3 | 119, 170 | 24 | 12 |
| | 75.06 | 80.90 | 93.21 | 1.8 | 125, 649 | 24 | 17 |
| | 89.37 | 90.86 | 96.83 | 0.4 | 125, 208 | 24 | 17 |

**Wrong guess:** a gateway of its own shows no gain, since a client on a busy host then cannot avoid it. These VMs were too busy for the rest of the question, and we stopped the second seed's runs.
The traces name two causes: commits of 17 to 20 ms in a cell with two busy members, and [shards on busy hosts](shard-steal.md).

## 9. Does it help to place shards by their machines' steal?

In set 8, shards stayed on, and moved to, dispatchers with a steal ratio of 0.6 to 0.8 while others were idle. One machine cannot give its processes different steal.
840 slots on 80 VMs. *Old* is 33aa53ff and *new* d8943051, the first version, and they ran in the order of the rows, on the seeds 97101 to 97103 and 97201 to 97204.

| run | worst | tight | all | refused | ms | cores | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| old | 77.95 | 82.24 | 93.51 | 3.8 | 115, 296 | 27 | 16 |
| new | 66.85 | 71.49 | 90.08 | 5.2 | 118, 287 | 26 | 15 |
| new | 72.94 | 75.10 | 91.73 | 6.4 | 106, 205 | 25 | 14 |
| old | 80.80 | 84.90 | 94.22 | 1.9 | 121, 296 | 26 | 13 |
| old | 88.18 | 92.87 | 97.81 | 1.1 | 116, 226 | 27 | 14 |
| new | 99.82 | 99.87 | 99.96 | 0.0 | 108, 135 | 26 | 9 |
| old, regrouped | 94.49 | 95.53 | 98.60 | 0.1 | 115, 183 | 26 | 9 |
| new | 86.95 | 89.48 | 95.67 | 1.5 | 117, 280 | 26 | 13 |
| new | 99.25 | 99.56 | 99.87 | 0.0 | 111, 144 | 25 | 11 |
| old | 76.49 | 79.50 | 93.12 | 0.3 | 129, 294 | 26 | 17 |
| old | 48.84 | 55.87 | 79.80 | 13.5 | 131, 807 | 26 | 15 |
| new | 82.00 | 91.22 | 97.50 | 1.9 | 113, 160 | 26 | 11 |
| new | 40.01 | 48.00 | 71.85 | 22.5 | 126, 680 | 25 | 10 |
| old | 87.36 | 88.80 | 96.22 | 0.0 | 123, 237 | 27 | 12 |

In the first four runs, one cell had three busy members. From *regrouped* on, we chose the members so that each cell had one quiet host. Two runs hold, the first on VMs that do, but the first version
wins only three pairs of seven. Its worst run was its own fault, and [led to the second](shard-steal.md).

## 10. Does `large` hold once calls skip only to an adjacent gateway, and with five gateways per client? Is the last stage's history clean after faults?

One machine carries a quarter of that rate at most, and its packets cost a tenth as much.
258 VMs: the platform of set 7 with gateways of 4 cores, and 4,200 sleeping slots. *New* is a3b3240d, which also has the second rule for the shards' steal. The runs had 16 s, in the order of the rows.

| run | worst | tight | all | refused | ms | cores | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| new, five gateways per client, seed 97301 | 71.88 | 75.18 | 91.20 | 3.8 | 127, 383 | 137 | 82 |
| 33aa53ff, all twenty | 68.59 | 72.19 | 88.00 | 7.0 | 128, 438 | 144 | 64 |
| new, all twenty | 84.73 | 86.48 | 95.23 | 1.8 | 121, 265 | 138 | 63 |
| new, five, seed 97302, traced | 77.82 | 80.04 | 93.15 | 2.6 | 124, 511 | 138 | 64 |
| new, five, seed 97303; 25 VMs' programs are killed or stopped after 4 s of 12 | 45.95 | 53.26 | 83.57 | 6.7 | 141, 477 | 134 | 73 |

**It does not hold.** The gateways' machines used 37 cores with the old build, 33 with the new one, and 29 with five per client. The default of all twenty did best, perhaps since a client then has more ways around a busy host, but each is one run.
No role is saturated any more: the hosts withheld half as much CPU as the platform used, and up to 3.5 cores of an index service's machine.

The history of the last run is clean, this time with the last stage's records: 6,007,397 requests, 595,363 reads, 570,344 duplicates and 16,871,367 effects, with 20 elections. None failed or stayed unknown.

## 11. What does the second rule for the shards' steal gain by itself? Does the final build hold with burning workers, beside 6f4d295?

One set of platform VMs, the quietest so far, first with 840 sleeping slots. The build is 0d2c4ebb, and *off* disables the rule. Seeds 97401 to 97404.

| run | worst | tight | all | refused | ms | cores | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| off | 99.92 | 99.95 | 99.99 | 0.0 | 111, 135 | 22 | 5 |
| on | 99.94 | 99.95 | 99.99 | 0.0 | 110, 133 | 22 | 6 |
| on | 99.93 | 99.96 | 99.99 | 0.0 | 109, 132 | 22 | 6 |
| off | 99.84 | 99.94 | 99.98 | 0.0 | 109, 130 | 21 | 7 |
| off | 99.45 | 99.51 | 99.84 | 0.0 | 109, 139 | 22 | 8 |
| on | 97.64 | 98.99 | 99.71 | 0.1 | 110, 146 | 22 | 7 |
| on | 99.96 | 99.98 | 99.99 | 0.0 | 108, 130 | 21 | 8 |
| off | 99.45 | 99.60 | 99.88 | 0.0 | 110, 141 | 22 | 10 |

**The rule shows no gain here.** The dispatchers had too little steal: shards moved in only two of its runs, and one of those is the only miss.

Then 120 VMs of 8 cores replaced the sleeping workers, with 7 burning slots each. The build is 25024aea, whose code is that of 0d2c4ebb.

| run | worst | tight | all | refused | ms | cores | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 721 slots, seed 98301 | 95.56 | 96.83 | 98.83 | 0.0 | 122, 170 | 25 | 7 |
| 6f4d295, 840 | 10.31 | 14.06 | 76.46 | 22.4 | 131, 310 | 33 | 8 |
| 840 | 91.22 | 93.17 | 97.50 | 0.2 | 118, 198 | 25 | 8 |
| 721, seed 98302 | 76.61 | 87.49 | 92.29 | 5.7 | 124, 179 | 26 | 6 |
| 6f4d295, 840 | 11.53 | 17.82 | 76.56 | 21.8 | 134, 307 | 33 | 6 |
| 840 | 99.62 | 99.81 | 99.90 | 0.0 | 109, 139 | 23 | 6 |
| 721, seed 98303 | 98.82 | 99.07 | 99.57 | 0.0 | 119, 150 | 23 | 4 |
| 6f4d295, 840 | 36.21 | 48.43 | 85.14 | 12.9 | 128, 242 | 35 | 7 |
| 840 | 99.43 | 99.56 | 99.81 | 0.0 | 109, 142 | 24 | 6 |
| 840, one stage per slot and process, seed 98301 | 31.80 | 53.15 | 84.09 | 6.7 | 144, 454 | 30 | 8 |

918 cores hold two seeds of three, and 799 none. **The second run at 721 is not explained.** Streams of every deadline were refused, also in its last six seconds, when few requests were late and the workers had room.
That looks like the platform's quota recovering slowly, but the run had no trace. Six dispatchers are too few for one stage per slot, for which `plan` advises ten; that holds for 6f4d295 too.
