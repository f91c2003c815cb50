# LIM5: after a failover, one client's waiting calls made every stream's reads fail

**Found by** the limits tester. With 400,000 waiting calls, another stream's reads got 504 for 13 s.

**Cause.** The calls of the previous term took every slot of the lookup window before any read did.

**Fix.** Each stream has its own queues and a [share](../gateway-shares.md) of the window, and the streams take turns. So do a stream's own reads and detached calls.

**Cost.** Detached calls are ordered by urgency only within a stream. Up to 682 lookups are in flight instead of 512.

**Test.** `TestReadsOvertakeTheCallsThatASuccessorMustLearn`, `TestQueuedReadsOfOneStreamLeaveRoomForOthers`.
