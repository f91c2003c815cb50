# SD6: a paused worker starts a `fail_late` request after its deadline

- **Found by** a tester's soak run, as a lead. A developer reproduced it.
- **Symptom:** A worker was paused for 3 s. Its `at_most_once` handler then got a request 1 s after the deadline, and it succeeded.
- **Cause:** A batch states the time that each item has left. The worker counts that from when it reads the batch, so the wait in its socket is missing.
- **Fix:** The worker already detects its own pauses of 0.3 s or more. Of the first 8 batches that it reads within 1 s after one, it returns those with a `fail_late` item
  whose time left is less than the time since the pause began. The dispatcher fails the expired items by its own clock and sends the others again, so no request fails on a guess.
- **Not chosen:** The kernel's receive timestamp. It changes every worker's transport, and a step of the system time would fail requests early.
- **Cost:** After a pause, up to 8 batches make one more round trip. They use no attempt.
- **Remains:** A shorter pause, a delay in the network, and a pause between the last check and the handler's call still do not count.
  `known/delayed_batch_starts_expired_item.py` shows the second, as an expected failure. Counting it needs an estimate of each worker's clock in the dispatcher, which was not tried.
- **Tests:** `TestRequestThatExpiresDuringAPauseOfItsWorkerIsNotStarted` and `TestOnlyBatchesThatMayHaveExpiredDuringAPauseAreReturned`.
  The first passed without the fix until it waited for the worker to serve before pausing it.
