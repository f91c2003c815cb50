# NCA2: documents that were always deferred starved those that were deferred once

- **Found by** the tester of the capacity fixes.
- **Symptom:** Behind 16 such documents, 0 of 20 got a second call in 90 s.
- **Cause:** The requests that returned from their leader were ordered by deadline, so a bad document was always first, and paused the worker for the others.
- **Fix:** They run in the order of their return.
- **Test:** `TestRequestsThatReturnFromTheirLeaderRunInTheOrderOfTheirReturn`.
- **Cost:** Such a request still waits for one delay of each bad document ahead of it, divided by the workers, whatever its deadline.
