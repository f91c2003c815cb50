# HF5: one stream's retryable errors suspend every worker (open)

- **Found by** the core tester.
- **Symptom:** A backlog for which an `at_most_once` handler returned retryable errors delayed a reserved stream, because each worker backed off for up to 16 s.
- **Cause:** `recordItemFailure` counts every regular batch that fails entirely against its worker.
- **Rejected, untried:** A shorter backoff, or none for batches of one stream. Broken workers would then fail a whole backlog as `effect_unknown`. A fix needs a backoff for each stream.
- **Test:** `storage/retryable_stream_suspends_workers.py`, an expected failure.
