# OF11: a change of `policy` corrupted the stage figures of the timeline

- **Found by** the tester of the operator's tools.
- **Symptom:** The dashboard showed a `run_ms` of 1e-17 for batches of 20 ms.
- **Cause:** A new policy starts a planner with new counters. The recorder subtracted the previous ones as unsigned integers.
- **Fix:** If one of a stage's unsigned counters has fallen, its interval counts from zero. The part of that second before the change is omitted.
- **Same mistake elsewhere:** Prometheus treats the fall as a reset, and `vireo status` subtracts nothing.
- **Test:** `TestIntervalCountsFromZeroAfterAResetOfTheStageCounters`.
