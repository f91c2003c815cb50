# HF5: one stream's retryable errors suspend every worker

- **Found by** the core tester.
- **Symptom:** A backlog for which an `at_most_once` handler returned retryable errors delayed a reserved stream, because each worker backed off for up to 16 s.
- **Cause:** `recordItemFailure` counts every regular batch that fails entirely against its worker.
- **Rejected, untried:** A shorter backoff, or none for batches of one stream. Broken workers would then fail a whole backlog as `effect_unknown`.
- **First fix, removed:** If no healthy worker is idle, a new request ends the backoff of one worker that last failed a less urgent request of another stream, once until that worker has a success.
- **Its cost:** A broken worker fails at most one more request per outage. Resumed workers also run the failing backlog, which thus fails sooner: about 1,500 requests in the tester's script instead of 230.
- **Its limits:** A request with a later deadline than the backlog's ends no backoff. Until a request resumes them, admission does not count the workers as capacity. A tester confirmed the first (ZF2).
- **Fix:** Suspensions that one stream has caused at most workers [apply to it alone](../stream-pauses.md). A broken worker fails one more request per outage.
- **Tests:** `TestRetryableErrorsOfABacklogDoNotSuspendWorkersForAStreamWithALaterDeadline`, `TestRetryableErrorsOfABacklogDoNotSuspendWorkersForAnotherStream`, `TestAnotherStreamEndsTheBackoffOfABrokenWorkerOnlyOnce`.
