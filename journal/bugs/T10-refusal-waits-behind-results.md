# T10: in the Go SDK, a refusal waited behind other calls' results

**Found.** By the lateness tester: 7% of the refusals took over 10 ms while the client read 100 MB/s.

**Cause.** All replies shared one queue, and a stream with a window of 4 MiB.

**Fix.** Refusals overtake a backlog in the gateway. The window is 1 MiB, and a batch 128 KiB.

**Failed attempt.** The priority alone changed little on a busy machine, since the results waited in the window.

A window of 128 KiB was not enough either. On three cores of an overloaded machine, 29, 3.0 and 2.9% took over 10 ms, against 31, 18 and 3.7% with 1 MiB and 8.3, 1.5 and 0.6%
with a second client. It would cut a connection's throughput per round trip to an eighth.

**Cost.** One connection receives at most 1 MiB of small results, or of one page of a feed, per round trip.

**Remains.** A refusal still waits for that 1 MiB: about 2% took over 10 ms on an overloaded machine, against 0.5% with a second client. Only a stream
of its own would remove that.

**Tests.** `TestRefusalOvertakesABacklogOfResults`.

**Now.** Fixed. After a batch with 64 KiB of results and further open calls, the SDK calls `WatchRefusals` on a new connection, and the gateway sends a copy of each refusal there.
The original still follows, so a lost copy or a load balancer costs only time. On three cores of a machine with a load of 48, the script's refusals over 10 ms were:

| client | runs |
| --- | --- |
| one, before | 13 of 679, 15 of 686, 17 of 656 |
| one, after | 4 of 700, 3 of 698, 3 of 693 |
| a second one for the results | 3 of 684, 3 of 696, 6 of 692 |

Not built: a second stream on the same connection, which still waits behind the socket's bytes; and reading outcomes on another connection, which adds a call to each such request.
`TestRefusalReachesTheSDKWhileItsResultsWait` replaces the script.
