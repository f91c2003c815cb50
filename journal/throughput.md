# What limits one machine

**Problem.** `throughput` held 150,000 requests/s. Offered 225,000 or 300,000, two, three and four cells all accepted 135,000 to 160,000, and [nobody knew why](full-rate-profile.md#300000-requestss).

**Method.** The whole cluster and the load generator on an otherwise idle 32-core AMD EPYC VM with one virtual disk, with 4 to 6 s of warm-up and 5 to 7 s of measurement on fresh seeds. A sampler read
each process's CPU time, its wait for a CPU (`schedstat`) and the disk's counters. Other rates scale every stream. No run violated a safety promise. Steal is in cores.

## The cause

**One dispatcher served the first five stages, however many there were.** A stage got a second shard only if each then had 32 workers. Free stages need about 15 of the 96 slots, so their dispatcher saturated at 160,000
visits/s, beside an idle one. More cells could not change that.

| suspect | test at 6ff22a32 | result |
| --- | --- | --- |
| the disk | 300,000/s and three cells, on disk and in tmpfs; steal 2.8 and 4.2 | 54 and 38% accepted. It was not the first limit, but it is the next |
| one leader | 225,000/s and one cell, in tmpfs; steal 1.5 | 72%. The loop was busy for 3.8 s of 4 |
| the dispatchers | the cores of each of the four, in the four runs with a spare one | 1.1 to 1.2, 0.8, 0.5 to 0.8, and **0.0 to 0.1** |
| the generator | `GOMAXPROCS=4` for all, at 225,000/s; steal 0.7 | 86% instead of 70%. The generator fell from 4.9 to 3.3 cores, and from 31,000 to 3,000 context switches a second |
| slow wake-ups of idle virtual CPUs | a busy loop of the lowest priority on each core | **Wrong guess:** 49% instead of 70% |
| admission | the refusals' timing | They follow queues of 100 ms and more. It refused nothing that fitted |

## Changes

| change | gain by itself |
| --- | --- |
| A busy stage gets a shard for every two workers, not 32 | All four dispatchers work, at 0.4 to 0.9 cores |
| A local cluster has a cell for every 160,000 requests/s | One cell accepts 84% of 175,000/s |
| The generator has 3 threads and one per 75,000 requests/s, a resident heap, and a client per 100,000. The SDK keeps open calls in pages | 21.7 to 13.5 µs per request |
| The ledger prefetches an entry and its requests, reuses pages, and sorts a generation by buckets. An entry states the size of its records, so `Apply` skips them at once | `BenchmarkStore`: 5.56 and 5.61 to 4.81 and 4.99 µs |
| Each large table of the effect feed is compacted alone, so Pebble moves it and does not rewrite it. Hash slots are prefetched | 5.06 to 3.22 µs, and 647 to 548 bytes written |
| An entry that keeps three quarters of its size exempts the next 64 from compression | A leader that is short of CPU has long round trips, and spent 5% compressing random payloads |
| A progress read finds its batch directly | It searched all running items: 7% of the reference's busier dispatcher |
| The leader encodes 24 records at a time, while they are cached. A snapshot's classes are searched without branches | Not measurable by itself |
| `PREFETCH` instructions instead of loads | **No gain**, in a C model: 175 to 202 ns per cold object against 144 to 236. Not built |
