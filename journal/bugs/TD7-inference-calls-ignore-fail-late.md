# TD7: the later calls of an `inference` batch ignored `fail_late`

- **Found by** a tester of the recent fixes.
- **Symptom:** Behind a call of 6 s, nine calls began 4 s after their deadline.
- **Cause:** The worker makes one call for each row shape, in turn, and checked the deadlines only before the first.
- **Fix:** A later call with an expired item is not made, and its items return to the dispatcher.
- **Cost:** The other items of that call are queued again, without using an attempt.
- **Test:** `TestLaterCallOfABatchStartsNoExpiredItem`.
