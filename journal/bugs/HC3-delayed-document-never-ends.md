# HC3: `not_started` with `retry_after_ms` never ended

- **Found by:** the core tester (`not_started_with_delay_never_ends`).
- **Symptom:** A document with a deadline of 1 s was still `accepted` after a minute.
- **Cause:** The fix of N5 exempted every batch that asked for a delay.
- **Fix:** Such a batch counts as declined once the budget of one of its items has passed, if the handler was called.
- **Cost:** A service that keeps answering so now fails late requests, as one that answers 429 does, and gets them in smaller batches.
- **Test:** `TestBatchWithoutBudgetIsDeclinedDespiteADelay`.
