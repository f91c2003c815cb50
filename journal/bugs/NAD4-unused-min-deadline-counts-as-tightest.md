# NAD4: HF7 remained for a stream with `min_deadline`

- **Found by** the tester of the admission fixes.
- **Symptom:** Beside long documents and an idle worker, 60 to 70 of 70 reserved requests were refused, and none without `min_deadline`.
- **Cause:** `findTightestClass` returned the class of `min_deadline`, which no request used. The scheduler keeps the spare worker for the tightest class with traffic.
- **Fix:** A class counts only if it is a stream's default or has recent traffic.
- **Test:** `TestStallBesideASpareWorkerCountsAMinDeadlineOnlyInUse`.
- **Cost:** Such a stream is now exposed to [NAD3](NAD3-spare-worker-counts-as-whole-pool.md) like any other.
