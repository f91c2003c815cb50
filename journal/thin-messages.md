# Thin messages between leaders, dispatchers and workers

**Problem.** At 6f4d295 a request of the reference moved 11.4 KB in 1.8 messages, and 8.4 KB of that between leaders, dispatchers and workers.
Protobuf, allocation and collection were 23% of the platform's CPU, and system calls a quarter of a dispatcher's.

**Method.** The reference at a quarter of its rate, 200 replicas, two dispatchers, 8 s on 8 cores. The machine had a load of 100 to 500 on 32 threads, so
**CPU figures vary by 20% and show no gain below that**. Bytes and messages, which `vireo bench` now reports, repeat within 1% and 5%.

## Roofline

The reference's payload and each output have 256 B, and every simulated stage hashes the payload. Where a machine hosts all stages, those
bytes cross 18 links: two to and from the gateway, six to the followers, five between leader and dispatcher, and five to and from workers. That is 4.6 KB
before any key, ID, timing or effect, so 5 KB needs fewer crossings, and no encoding reaches it.

| bytes per request | 6f4d295 | one stage per worker | all stages on each machine |
| --- | --- | --- | --- |
| leader and dispatcher | 2,096 | 1,888 | 1,904 |
| dispatcher and worker | 6,329 | 5,920 | 1,573 |
| all channels | 11,311 | 10,712 | 6,386 |

## Changes

| change | gain by itself |
| --- | --- |
| Transfers store each item's numbers as differences from the previous item's, and are decoded in slabs of 16 items | `BenchmarkTransferCodec`, per item: 800 to 754 B, 7.4 to 0.4 allocations, decoding 1.9 to 1.1 µs. Encoding is slower, 0.34 to 0.40 µs, because it computes the size twice |
| A stage gets the accept up to its request, which is a prefix of the logged bytes | about 40 B on each of eight links, computed. A worker now learns a capability only with the state that it forwards |
| `ignores_payload` | none for the reference, whose stages read it. Otherwise the payload's size on every link after the last stage that reads it |
| Items linger by their deadlines | messages between leader and dispatchers, seeds 71 and 72: 0.265 and 0.224 to 0.181 and 0.183 per request. With four cells 0.77 to 0.63. CPU: dispatchers 37.3 and 37.7 µs against 37.8 and 35.8, so **no gain shown**. Seed 73 stalled in its warm-up, and refused 61% |
| The least interval grows with the cell count | four cells: 0.63 to 0.61 messages. Those links are too sparse at this rate for it to matter |
| Visits are reused, and a batch's columns are allocated once | visits were 31% of a dispatcher's allocated bytes, and a result's columns 22% of its allocations. Dispatchers 42.7 and 34.2 µs against 37.8 and 35.8: **no gain shown** |
| A worker of several stages is pinged once per interval, not once per stage | a standby exchanged 516 messages a second with 26 machines; the test counts 4 pings against 12 |

## Lingering

| question | option | verdict |
| --- | --- | --- |
| From when does the wait count? | the item's arrival | Every request on an idle cluster would wait at each of eight hops |
| | **the previous message** | Chosen. An idle link sends at once, and the mean wait is half of the interval |
| Do tight items wait? | never | 30% of the reference is tight, one item in 55 µs, so nothing would be saved |
| | **for 1/128 of their own time left** | Chosen. After a message of loose items they wait only for the minimum |
| A client that awaits each result | waits like any other | With a loose deadline, each of its hops would take the whole interval |
| | **only the minimum applies until a message has had two items** | Chosen |
| Time left or slack? | slack needs the predicted work, which a leader does not have per request | Time left. All hops of a request take at most 6% of it |

The simulator runs the same outboxes. Worst stream of the reference, 15 s, seeds 11 to 13, with lingering and without:

| fleet | with | without |
| --- | --- | --- |
| 610 replicas | 95.13, 99.53, 99.48% | 96.19, 99.46, 99.60% |
| 600 slots on machines of 16 | 99.31, 99.50, 99.13% | 98.20, 99.53, 99.23% |
| 700 replicas, four cells | 99.86, 99.83, 99.89% | 99.81, 99.82, 99.89% |

## Not built

- **Reusing received frames.** A handler's strings and slices alias its batch's frame, and handlers keep them, as map keys for example. Reuse would change them without an error, so a handler now [has to declare it](worker-wakeups.md#reusing-frames).
  A dispatcher's frames are aliased by queues, outboxes and links that encode later. Clearing new frames takes 12 of the 206 µs that dispatchers and workers spend on `wide` with one stage per worker.
- **Relays that do not decode.** A dispatcher reads most of an item's numbers, and a worker that forwards appends to its timings and effects. Both already copy the accept and the input without decoding them.
- **Sending a forwarded item's state straight to the next shard.** It saves one crossing of about 150 B, for a further message per batch and a join of two messages that can each be lost.
- **A leader that names a committed checkpoint instead of sending it back.** It saves 620 B, but only if the shard that reported it also has the next stage, and placement spreads the stages.
- **Lingering on workers' links.** A machine of eight slots finishes a batch every 3 ms or more, and a late result leaves a slot idle.
- **A declaration by the worker**, as `stage.PayloadUser` is for large payloads. It needs no care at a deployment, but only the worker's own shard would know it, so the payload would still travel to that shard.
- **Skipping the read that finds a socket empty.** Go's poller forgets an edge between two calls, so it needs a reader inside one call, which `crypto/tls` does not allow. All reads together take 0.8 of a dispatcher's 17.6 µs.

## Wrong guesses

- Fewer bytes and allocations were expected to show in the CPU. With one stage per worker, a dispatcher's 36 µs were 6.5 of system calls, 10 of scheduler and predictor, 4 of allocation and 2.5 of Go's scheduler.
  Fewer visits did what the encoding could not: 17.6 µs where batches continue on their machine.
- With four cells, pings looked like the cause of the growth. Counted by kind, transfers were two thirds of the messages, with 5 to 15 items each.
