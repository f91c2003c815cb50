# SD6: a paused worker starts a `fail_late` request after its deadline

- **Found by** a tester's soak run, as a lead. A developer reproduced it.
- **Symptom:** A worker was paused for 3 s. Its `at_most_once` handler then got a request 1 s after the deadline, and it succeeded.
- **Cause:** A batch states the time that each item has left. The worker counts that from when it reads the batch, so the wait in its socket is missing.
- **First fix, removed:** The worker returned the first 8 batches after a pause of 0.3 s or more that it had detected. That missed shorter pauses and the network.
- **Fix:** Expiries are on the worker's clock, through [a bound of each link's clock](../fail-late.md#two-bounds-of-a-deadline-at-a-worker).
- **Limit:** A pause between the last check and the handler's call.
- **Tests:** `TestRequestThatExpiresWhileTheNetworkHoldsItsBatchIsNotStarted`, `TestRequestThatExpiresDuringAPauseOfItsWorkerIsNotStarted`, and the simulation's rule `late_start`.
  The second passed without a fix until it waited for the worker to serve before pausing it.
