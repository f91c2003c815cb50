# NVG4: a burst of large outcomes in many streams ended waiting calls without them

**Found by** the tester of the gateway's fixes. Of 2,400 waiting reads of 256 KiB in 40 streams, at 400 Mbit/s, 1,342 to 1,887 got their outcome. Before the fix of [STR4](STR4-large-results-delayed-grants.md), all did.

**Cause.** The leader dropped a waiter's outcome above 32 MiB per stream, for the gateway to read again. Eight streams filled the whole queue, so it dropped the second copy too, and the call ended. The SDK's new read timed out behind the queue, and the leader still sent its outcome, so the link carried only replies to ended calls.

**Fix.** The dropping and `dropped_tags` are removed. The queue counts an outcome once, however many waiters share it, and holds 512 MiB. That is what a link's queue and its current write held before STR4's fix, and beyond it the link closes, as it did then. A stream's lookups take turns with its waiters' outcomes, and the outcome of a call that has timed out or been abandoned leaves the queue. All 2,400 now arrive in 13 s.

**First attempt.** One limit of 32 MiB for the waiters of all streams passed this case, but dropped even more outcomes, which could [expire](NVG5-dropped-outcome-expired.md).

**Cost.** A leader can hold 512 MiB for a gateway instead of 256. A burst of more distinct outcomes than that interrupts every stream of that gateway for one reconnection.

**Tests.** `TestEveryWaiterGetsItsOutcomeOnACongestedLink`, `TestLookupsOvertakeTheWaitersOfTheirStream`, `TestOutcomesOfEndedCallsLeaveTheQueue`, `TestLeaderLearnsOfLookupsThatEndWithoutAReply`, `TestLinkClosesIfItsQueuedOutcomesExceedTheLimit`.
