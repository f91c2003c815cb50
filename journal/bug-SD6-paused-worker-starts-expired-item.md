# SD6: a paused worker starts a `fail_late` request after its deadline (open)

- **Found by** a tester's soak run, as a lead. A developer reproduced it.
- **Symptom:** A worker was paused for 3 s. Its `at_most_once` handler then got a request 1 s after the deadline, and it succeeded.
- **Cause:** A batch states the time that each item has left. The worker counts that from when it reads the batch, so the wait in its socket is missing.
- **Not attempted:** Dating a batch by the kernel's receive timestamp, as the gateway does. That changes every worker's transport, and no tester was left to check it.
  It would still miss a delay in the network, and a pause between the check and the call.
- **Script:** `storage/paused_worker_starts_expired_item.py`.
