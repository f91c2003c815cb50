# CC11: a few hanging objects stalled workers again and again

- **Found by:** the clients tester (`hanging_objects_stall_small_requests`).
- **Symptom:** Reads of six objects hung. Two workers stalled ten times in 75 s, and 32 of 225 small requests were refused.
- **Cause:** A readable object ended each outage, and the next retry of a hanging one held the worker for the whole stall timeout.
- **Fix:** For 5 min after a failed read, a worker probes each object first, and postpones it after 0.25 s. The probe continues, and a slow success
  lengthens that time, so that latency strands no request as in CC7.
  With that alone, four objects that hung after 100 KB still made 44 of 50 small requests miss. So an object whose read has failed is also
  postponed until a probe has read all of it. Two runs then missed 0 and 12.
- **Cost:** A second GET for each object in that period.
- **Second fix:** Each new object that hung after its first byte still held each worker for 10 s. In the same period, later bytes now get 0.5 s. That became safe
  with the prefetch of [CC7](CC7-slow-store-strands-request.md). Only a probe's stall of 10 s prolongs the period. The script then missed 0 of 50.
- **Its cost:** In that period, a download with a gap of 0.5 s is repeated, and each hanging object still holds each worker once for that long.
- **Test:** `TestHangingObjectDoesNotHoldAWorkerAfterAFailedRead`, `TestReadCheckAdaptsToTheLatencyOfTheStore`,
  `TestObjectThatFailsAfterItsFirstByteIsRetriedInTheBackground`.
- **Open:** The second fix caused [TD1](TD1-short-pause-stops-large-inputs.md), and was reverted. `storage/hanging_downloads_delay_small_requests.py` shows what remains.
