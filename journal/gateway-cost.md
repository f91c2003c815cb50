# The gateway's cost per call, and hot keys

All runs had 8 cores of a shared Xeon VM whose other cores were saturated, so equal runs differ by up to 30%. The first cluster after an idle period
paid for first touches of the VM's memory, with up to 1,900 µs per request in the log nodes; those runs are omitted. "Old" is commit 74e85675.

## HTTP

I expected one cause, such as a link write per call. The profile was flat instead: socket writes 17%, reads 10%, the Go scheduler 11%, net/http's background read
7%, JSON 6%, `select` 5%, the delivery guard's timer 3%, and link writes only 4%.

| change | share of the old profile |
| --- | --- |
| One sweep replaces each call's timer, and its `select` on two channels that all calls share. The accept wakes nobody | 5%, and part of the scheduler |
| net/http's background read returns at once. The sweep finds closed clients in the socket monitor's last poll, within 50 ms | 4%, and part of the scheduler |
| The outcome is appended to a pooled buffer; a test compares it with `encoding/json` | 3% |
| The next request's `TCP_INFO` ends the guard's timer | 3% |
| Socket calls without closures, and a write deadline only if the write blocks | about 2% |

The changes were timed only together, and with the two sections below: 1,024 connections of 256 B POSTs, alternating, 2 s each.

| | gateway CPU per request, µs |
| --- | --- |
| old | 104, 104, 98 |
| new | 73, 72, 67 |
| two later runs of the new build under `perf`, beside one old run of 137 | 89, 91 |

`BenchmarkInterface` gave 121 and 91 µs for POST, and 89 and 62 µs for GET, in one run each. Its old figure of 200 µs came from a machine with more idle threads, and was not reproduced.

What remains is the kernel at 27%, with two writes per submission since the response prefix is a packet of its own, and net/http at about 30%.
A connection loop of our own would save perhaps another 20%. It would be a second HTTP server to keep correct, so it was not built.

## gRPC

- A relayed outcome's timings were unpacked into six messages, encoded, and decoded again by the client. They now pass as `Outcome.packed_stages` to a caller that asks for it.
- The calls, submissions and replies of a message share one allocation (`protofield.Slab`).
- gRPC's buffer pool has no size between 32 KiB and 1 MiB, and clears the whole buffer. That was 4% of the gateway at 45,000 requests/s.

| run, one each | gateways, old and new, µs | load generator, cores |
| --- | --- | --- |
| `throughput` at 45,000 requests/s; the old run had two elections and refused 22% | 18.7, 12.8 | 0.78, 0.62 |
| `reference` at 30,000 requests/s; the old run refused 11%. Another new run refused 38%, and took 24 µs | 25, 17 | 0.63, 0.60 |
| `reference` at 15,000 requests/s | 35, 31 | 0.63, 0.58 |
| `reference` at 9,000 requests/s | 49, 33 | |

At low rates the cost is that of the client's messages, about 1,000 a second on each connection. At high rates `Gate.Admit` is the largest part, with 17%, and then
cache misses in the maps of open calls, with 8%. A table indexed by tag was not tried.

## Links

Both directions use `linger.Window`. A submission's remaining time and age are corrected when its message is built, so the wait is not taken for a delay in the link.
An accept whose caller waits for the outcome counts as the loosest item. Reads, resends, errors and duplicates do not linger, since they hold slots of the lookup window.

| `reference` at 9,000 requests/s | messages per request | gateways, old and new, µs |
| --- | --- | --- |
| one cell | 0.21 | 49, 33 |
| eight cells; both builds saturated the 8 cores | 0.85 | 66, 69 |

So eight cells still cost a gateway twice as much as one at that rate, where a link carries 570 requests/s. A single caller is not slower: 4.7 and 4.6 ms.
Eight callers in a closed loop with deadlines of 1 to 2 s are: 10 and 15 ms, which includes the waits on every other link and in the log.

A link is still one queue, so a tight item can wait for the transmission of large payloads that were written before it.
The simulator still collects submissions for a fixed 200 µs. With `linger.Window` there, several recorded workloads of the property tests failed; the same commit was not run without it.

## Hot keys

2,000 POSTs of one key in 0.9 s, at `max_rate: 156`, one of them with other content:

| | 200 | 429 | 409 |
| --- | --- | --- | --- |
| old | 296 | 1,704 | 0 |
| new | 1,999 | 0 | 1 |

| option | why not |
| --- | --- |
| Join only open calls | Most duplicates come after the outcome |
| Look every recent key up at the leader, without credit | A lookup can overtake its original, and the leader limits the waits for one key to 1,024 |
| Keep the outcome in the gateway | It would have to follow expiry, revocation and recovery by itself |
| **Join open calls, and remember for 2 s that a key had duplicates** | Chosen. The leader sees one lookup per round trip. If that finds nothing, the call is admitted as usual |

Only an accept or an outcome is shared, since a refusal, a timeout or a clock error belongs to one attempt. The first duplicate at each gateway is still charged if its original is not open there.
