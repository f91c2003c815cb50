# TD8: an unreadable input that was no longer needed blocked its request's payload

- **Found by** a tester of the recent fixes.
- **Symptom:** The earlier stage had written a readable output again, but the request had no outcome after 60 s.
- **Cause:** The fix of [CC7](CC7-slow-store-strands-request.md) suspended both objects of an item until a probe had read both.
- **Fix:** Only the object that failed is suspended and probed. The other joins it once both have been prefetched. The same request takes 6 s.
- **Cost:** If both objects hang, each holds a worker once.
- **Test:** `TestUnreadableInputDoesNotSuspendItsPayload`.
