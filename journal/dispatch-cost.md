# The cost of dispatch on one machine

**Problem.** The dispatchers had never run at full load on one machine. At 304cd5a, `throughput` had 50% on time, `wide` 0%, and the
reference at 620 had 76 to 81% in its worst stream.

**Method.** 32 cores, and single runs of 6 to 21 s unless stated, so small differences mean nothing. The first run on a fresh VM mostly had the
most steal, even after its memory had been written once. The final figures are in [performance](earlier-figures.md#one-machine).

## Roofline

Both cores are single event loops, so the limit is one core's time, from CPU profiles.

| loop | before | limit | after prefetching | limit |
| --- | --- | --- | --- | --- |
| leader, per request, reference | 7.8 µs | 128,000/s | 6.6 µs; 4.5 µs in `throughput` | 150,000/s; 220,000/s |
| dispatcher, per stage visit, reference | 3.9 µs | 86,000/s with three stages | 3.5 µs; 1.6 µs with full batches | 95,000/s; 200,000/s |

Most of what remains in the leader's loop is cache misses. Outside the loops, system calls take a quarter of a follower's CPU, and futexes a tenth.
Ledger and Raft cost what they did. 300,000/s needs a second cell, and more cores than the machine has at 130 µs per request with the workers.

## Changes

| change | gain by itself |
| --- | --- |
| Prefetch each message's items in passes; advance items in place; size messages on the writing goroutine (one commit) | the table above; `throughput` from 50% to 100% on time |
| `hashindex` for the leader's two maps and the stages' duplicate check | maps were a third of the leader's loop and 15% of a dispatcher's. The loop was still about 0.63 of a core at 150,000/s, against 0.67, in a run with much steal: **a gain is not shown** |
| Two dedicated dispatchers | reference overhead p50/p99 from 21/52 to 17/35 ms, worst stream from 96.4% to 99.3% (18 and 7 s of steal); 11 µs more CPU |
| One per stage and a spare, now the default above the followers' limit | `gray` compressed to 21 s: 97.7%, against 85.4% with two (2 and 19 s of steal). With two, each move piles stages on a host, which then moves them on |
| Hosts report their stall ratio | not separated. With two dispatchers it did not help: 85.4% with it, 90.9% without (19 and 2 s of steal) |
| `GOGC=400` in simulated workers | `wide` at a tenth of its rate: workers from 208 to 116 µs; 1,000 gave 130. This is the benchmark's cost, not the platform's, and 16da6b6 ran without it |
| `FollowLoad` in `vireo dispatcher`, kept | 153 against 176 µs with seven dispatchers (13 and 66 s of steal) |
| A heap reservation for dispatchers | not separated |

## Failures and wrong guesses

- Allocating work items and replies 32 at a time gained nothing, and was removed.
- The prefetch package was deleted because it gains nothing in the simulator, whose cache is hot. The loops need it; the scheduler's three calls were not tried again.
- Comparing a host's stalls with idle hosts' moved stages in circles on a saturated machine. It is now compared with busy hosts only.
- `throughput` holds with 0, 2 and 7 dispatchers, at 79, 81 and 85 µs before the gateways. No count reaches 80 µs with them. Three times it
  collapsed, with 22 to 64 s of steal, and did not recover within the run.
- `wide` takes 15 cores at half its rate, so about all 32 hardware threads at the full rate. With moves disabled, 64% were on time; with them, 8%.
  Moving a backlog of 8 KiB items when every host is slow makes it worse. Untried: no move while most hosts are stalled, and reusing frame buffers.
- The reference at 620 missed through 3,700 to 5,500 refusals per run, where 16da6b6 refused 2 to 5. It also has about 5,000 late requests against 3,300,
  with 2 to 3 ms more outside the stages.

## Before and after admission's fix for needless refusals

These figures were in the manual until the runs at 0705721 replaced them. The two releases ran alternately.

| workload | commit | worst stream on time, seeds 2101 to 2103 | platform CPU per request | steal |
| --- | --- | --- | --- | --- |
| `reference`, 620 | fc1f56b | **97.89%**, **98.57%**, **missed widely** (its report was lost) | 136+15, 127+15 µs | 15 s, 1 s, about 600 s |
| | 16da6b6 | 99.58%, 99.65%, 99.45% | 104+14, 98+13, 99+13 µs | 5 s, 1 s, 1 s |

In the two runs of fc1f56b with little steal, at least 99.3% of each stream's accepted requests were on time, and refusals during bursts made up
the rest of the miss. `drift` at 720 (fc1f56b, seed 2101, at most 1 s of steal) missed: the worst stream had 98.43% of its offered requests on time,
and 99.54% of its accepted ones.

At 0705721, on seeds 3101 to 3103, the four runs with at most 67 s of steal refused nothing, and `drift` held twice. The reference missed three
times, with 67 to 457 s of steal, so **whether it holds at 620 on a quiet host is not measured**. Two things remain unexplained:

- 0705721 had more steal than 16da6b6 in every pair. It always ran second, and the whole run took 1.32 times the CPU time (medians), so it may cause some of that steal.
- Log nodes and dispatchers took 140 to 165 µs per request, against 127 and 136 µs at fc1f56b. That includes the two `drift` runs with at most 3 s of steal, which have 100 more workers.
