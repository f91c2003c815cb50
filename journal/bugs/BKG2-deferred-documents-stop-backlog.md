# BKG2, COR9: a few deferred documents stopped a whole backlog, or an interactive stream

- **Found by** the background tester and the core tester.
- **Symptom:** Behind five documents with `retry_after_ms`, or 300 with `not_started`, no healthy one ran in 60 s.
- **Cause:** A deferred request kept its place in the queue and in the window, and paused each worker again. A declined one came back from its leader as a new request, and took the one test per second that a suspended worker gets.
- **Fix:** A deferred request is isolated, and goes to its leader after three batches, or at once in a backlog. Its further deferrals pause a worker only for the deferred requests of its stream. A request that comes back from its leader stays isolated. A pool without a healthy worker tests each every 0.1 s while the tests use no attempt.
- **Test:** `TestHealthyRequestsAreNotDelayedByDeferredOnes`, `TestDeferredBackgroundRequestLeavesItsStageAtOnce`, `TestDelayForADeferredRetryIsReportedAndStartsNoBackoff`.
- **Cost:** Two fields. A rate-limited service can get 3N calls per delay instead of 2N. A request that is deferred three times waits for an inventory, about 0.5 s, and later up to 10 s. A handler that declines everything gets ten tests a second per replica instead of one. Each document still pauses one replica once.
