# The cost of dispatch on one machine

**Problem.** The dispatchers had never run at full load on one machine. At 304cd5a, `throughput` had 50% on time, `wide` 0%, and the
reference at 620 had 76 to 81% in its worst stream.

**Method.** 32 cores, and single runs of 6 to 21 s unless stated, so small differences mean nothing. The first run on a fresh VM mostly had the
most steal, even after its memory had been written once. The final figures are in [performance](../docs/performance.md#one-machine).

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
