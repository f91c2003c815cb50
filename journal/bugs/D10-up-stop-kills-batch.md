# D10: SIGTERM to `vireo up` failed a running `at_most_once` batch

- **Found by:** the dispatch tester (`dispatch/up_stop_kills_running_batch`).
- **Symptom:** A batch of 6 s ended as `effect_unknown`.
- **Cause:** Every role was killed 3 s after its SIGTERM.
- **Fix:** `vireo up` waits until the workers have exited. A second signal ends it at once.
- **Cost:** Stopping takes up to twice a stage's timeout.
- **Test:** `TestDrainWaitsForALongBatch`.
