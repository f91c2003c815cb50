# STR4: reads of large results got every stream refused as `unavailable`

**Found by** the stress tester. Beside 500 reads of 256 KiB at 1 Gbit/s, a fifth of a reserved stream was on time.

**Cause.** Grants and all replies shared the link's one queue, so 128 MiB could precede a grant. The outcomes of waiting calls had no limit, and could overflow that queue, which closed the link.

**Fix.** Once 512 KiB are queued on a link, outcomes wait in a queue per stream. One goroutine writes a message of each stream in turn, and blocks on the socket, so all other messages overtake them. The first version dropped outcomes beyond a stream's [share](../gateway-shares.md), which caused [NVG4](NVG4-waiters-of-many-streams-filled-the-outcome-queue.md) and [NVG5](NVG5-dropped-outcome-expired.md).

The reserved stream is now 99 to 100% on time in that case. When 8,000 waiting reads got 256 KiB each, it was 89% instead of 22%. The test's proxy could buffer 32 MiB there; with 2 MiB, it was 99 and 100%.

**Cost.** Two uncontended locks for each message with an outcome. A grant still follows what the sockets have buffered. Outcomes that are queued when a term ends are read again from the successor.

**Test.** `TestGrantsAndOtherStreamsOvertakeLargeOutcomes`, `TestEveryWaiterGetsItsOutcomeOnACongestedLink`.
