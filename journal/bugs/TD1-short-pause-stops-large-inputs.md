# TD1: an outage of 1 s stopped requests with a large input for 5 min

- **Found by** a tester of the recent fixes.
- **Symptom:** With one pause of 0.8 s in each download, a request that was accepted after the outage took 304 s instead of 1 s.
- **Cause:** The second fix of [CC11](CC11-hanging-objects-stall-workers.md) allowed a pause of only 0.5 s after a failed read. It relied on a prefetch that [does not serve inputs](TD2-slow-store-strands-large-input.md).
- **Fix:** That limit was removed.
- **Cost:** The rest of CC11 is open again.
- **Test:** `TestDownloadMayPauseAfterAFailedRead`.
