# ST10: a Python stage ran two batches at once

- **Found by:** the stages tester (`stages/worker_restart_overlaps_batches`).
- **Symptom:** After a worker's restart, 8 of 12 requests got another document's result from a handler with one scratch file.
- **Cause:** The server kept no record of running calls, so the new worker's batch ran beside that of the dead one.
- **Fix:** While the batch of a closed connection runs, readiness is 503, new batches are `not_started`, and `per_item` starts no further
  item. Its timeout stays armed. One lock around all calls was rejected, because `--concurrency` needs overlap. A remote worker's machine
  that vanishes without closing its connection is not detected.
- **Cost:** A restarted worker joins only after the abandoned call has ended.
- **Test:** `test_no_batch_starts_beside_that_of_a_disconnected_worker`.

## A vanished machine

- **Cause:** The connection of a machine that has lost power stays open, and the server could not tell its successor from `--concurrency`.
- **Fix:** Calls and readiness checks carry a random `Vireo-Worker-Id`. A new ID is refused until the batches that were running at its first
  contact have ended. A worker also changes its ID after a lost call, whose connection may be open on the server's side only.
- **Rejected:** Excluding all batches of different workers, which would serialize a server that several share. TCP keepalives, which take
  seconds in which the successor can start, and end at a proxy.
- **Cost:** One header. A worker that joins a shared server waits for one batch. Both the worker and the package must be upgraded.
- **Test:** `test_new_worker_waits_only_for_the_batches_that_precede_it`, `TestWorkerIDChangesAfterALostCall`.
- **Follow-up:** A tester showed the overlap after a proxy's status 502 (TC6). The ID now changes after every status from 502 on.
