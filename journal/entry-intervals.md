# Intervals between log entries

## Problem

At a third of the reference, 20,000 requests/s, the three log nodes of 6f4d295 took about 95 µs per request. In a follower's profile, storing the requests was a fifth.
Most of the rest followed the number of entries: a read, a write, a sync, an acknowledgement and their wake-ups. A leader proposed an entry every 0.75 ms
whatever it carried, so each further cell added about 0.55 cores.

All real runs used eight cores of a shared VM at a load average of 60 to 400, with other programs on the same disk. Many runs of both builds collapsed, so
**the CPU figures are rough, and no run reached the full rate.** The counts of messages and the simulator's results have no such noise.

## The interval

`reference` in the simulator, one seed, 12 s. Late shares are those of the 150 ms streams.

| interval of a 150 ms request | entries/s, one cell, 620 replicas | late | entries/s, four cells with `--delays shared`, 740 | late | median there |
| --- | --- | --- | --- | --- | --- |
| 0.75 ms | 1,310 | 0.27% | 5,227 | 0.16% | 119 ms |
| 1/64 of the deadline, at most 4 ms | 439 | 0.25% | 1,779 | 0.21% | 123 ms |
| 1/48 | 332 | 0.38% | 1,377 | 0.22% | 125 ms |
| **1/32, at most 10 ms** | 230 | 0.27% | 946 | 0.26% | 124 ms |
| 1/20 | 225 | 0.24% | 869 | 0.22% | 124 ms |

Beyond 1/32 the requests' age sets the interval, so nothing more is gained. The simulator charged no CPU for an entry, so it shows the cost and not the gain.
In single real runs, 1/64 took 81 µs per request, 1/32 took 70, and 1/20 with looser limits on age and time left took 69. The last had 98.5% in its worst stream.

| choice | reason |
| --- | --- |
| not the 1/128 of `linger.Window.Add` | An entry costs about as much as fifteen messages |
| a limit by the request's age | A deadline of a minute must not make a request of 3 ms take 20. A limit by the number of unfinished requests would still slow a closed loop of many clients |
| tight records do not overtake loose ones | Acknowledgements to dispatchers and the order of a request's records rely on one order. Instead, 384 KiB end the wait |
| no longer interval in a cell with little traffic | It would halve the entries of eight cells, for another 5 ms in exactly the layouts that are short of time |
| admission measures the commit delay from an entry's due time | The wait would otherwise count as a queue |

**Costs.** An SDK caller that waits for its outcome hears `accepted` later: 6 to 7 ms at the median, against 2 to 4. Two recorded workloads declined in "free". Seed 162
refuses 36% at 13 replicas, and now 31% instead of 0.8% at 14; it holds at 15. Seed 164 varies from 5 to 18% between adjacent fleets with either interval.

## Other changes

| change | by itself |
| --- | --- |
| heartbeats and empty appends every 60 ms while entries are acknowledged | 136 of their 400 messages a second remain, by calculation. Raft's messages per request fell from 0.091 to 0.078, in one and three runs |
| a follower applies every 30 ms below 256 KiB; the writer pauses 16 ms and needs no timer when idle | Together with the row above, a follower's context switches fell by about a tenth. The gain in CPU is inside the noise |
| an outcome omits its checkpoint's timings, and equal outputs are logged once | About 55 of 1,100 bytes for the reference, by calculation, and inside the noise of the runs. A document that two stages pass on is logged once instead of three times |
| an entry is compressed once, not once per follower | Compression was 11% of an overloaded leader with two followers. Not measured again |

At first each follower's heartbeat was skipped by itself. Their last contacts then differed, which undid the stagger of their campaigns: one of 3,000 simulated failovers took 459 ms.
With one decision for all, the longest of 3,000 is 314 ms, against 328 before these changes.

## Together

Three alternating pairs against 74e85675. The new build also had the round's other changes to links and items.

| µs per accepted request | leader | two followers | context switches per second, all three |
| --- | --- | --- | --- |
| before | 56, 56, 66* | 39, 38, 47* | 46,000, 38,000, 43,000 |
| after | 38, 39, 50* | 25, 25, 32* | 22,000, 20,000, 21,000 |

\* A sixth to a third of that run's requests were refused.

At 6,000 requests/s, the log nodes took 0.7 cores with one cell and 3.0 with eight, against 4.6 with eight before, in one run each. So a further cell still costs about 0.33 cores. Two thirds of that is
its leader, which reads 3,900 times a second for 740 requests; at most a seventh of those messages are Raft's.

## What failed, and what is left

| idea | result |
| --- | --- |
| three threads instead of ten on a shared machine | 38 µs on the leader and 25 on the followers, as without. Not kept |
| releasing the Go scheduler's processor before the log's write and sync, through `runtime.entersyscallblock`. The runtime's monitor thread was 16% of a light follower | Followers: 72 and 65 µs against 73 and 61. The leader switched more often. Not kept |
| no compression of Pebble's flushed tables | `BenchmarkStore`, one pair: 3.6 and 4.9 µs against 4.5 and 4.3, for a tenth more bytes written. Not kept |
| a follower's reader writes the entry itself | Not built. A stuck disk would then stop the link's probes |
| entries for one follower only, and lazily for the other | Not built. The quorum would no longer hide a slow one |

- Pebble flushes and rewrites the effect feed, which is 13% of a follower; two thirds of that is compression.
- A log's first 512 MiB go to new files, whose blocks and metadata were a tenth of a follower. Short runs with many cells never get past that.
- The leader's event loop takes about 5 µs per request, in a flat profile. One cell therefore ends below 200,000 requests/s.
