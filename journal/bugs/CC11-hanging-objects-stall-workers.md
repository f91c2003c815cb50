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
- **Reverted:** The second fix caused [TD1](TD1-short-pause-stops-large-inputs.md), because its limit was fixed, and prefetches did not serve inputs.
- **Third fix:** Inputs are served since [TD2](TD2-slow-store-strands-large-input.md). The limit is now 0.25 s plus twice the longest pause of a download that has succeeded in the background, so a store that only pauses
  gets its time back after one object, and one that hangs never does. A flow of hanging objects made 0 of 50 small requests miss. `TestObjectsThatHangAfterTheirFirstByteHoldNoBatchAfterAFailedRead`, and TD1's test, pass.
- **Not built:** Downloads before the handler's slot is taken. A batch would have to wait outside its slot and run again, with the small items that share it. So the first stall in 5 min still holds each worker for up to 10 s.
