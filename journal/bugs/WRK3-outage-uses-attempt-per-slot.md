# WRK3: one short outage of a shared service failed requests at once

- **Found by** the workers tester.
- **Symptom:** During 3 s of status 502 or 503, requests with 60 s left ended as `attempts_exhausted` within 30 ms.
- **Cause:** A failed readiness check took out only its own slot, so each retry went to another slot of the same service and counted. Separate workers of one service did the same.
- **Fix:** A slot checks its service before a lone retry after a loss, and returns the batch if that fails. A doubt before a failed check counts as a lost service, whose first loss is free.
- **Test:** `TestRetryAfterALossIsNotGivenToAServiceThatIsDown`, `TestDoubtBeforeAFailedReadinessCheckCountsAsALostService`.
- **Cost:** One readiness check, of at most 0.5 s, before each such retry.
