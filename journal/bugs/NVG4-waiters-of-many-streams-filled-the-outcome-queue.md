# NVG4: a burst of large outcomes in many streams ended waiting calls

**Found by** the tester of the gateway's and SDKs' fixes. Of 2,400 waiting reads of 256 KiB in 40 streams, 500 to 1,050 ended without their outcome.

**Cause.** The fix of [STR4](STR4-large-results-delayed-grants.md) gave the waiters of each stream 32 MiB, so eight streams filled the queue. The replies to the gateway's lookups were then dropped too, and the clients' new reads timed out behind that queue.

**Fix.** The 32 MiB are for all streams together. Beyond them, each stream keeps one message, so that one with few outcomes needs no lookup. All 2,400 now arrive in 13 s.

**Test.** `TestWaitersOfManyStreamsLeaveRoomForALookupWindow`.

**Cost and limit.** More outcomes take a second round trip. Over about 200 streams with large outcomes at one gateway can still fill the queue.
