# P3: a rollout of the chart's dispatchers failed a long `at_most_once` batch

- **Found by:** the deployment tester (`deployment/dispatcher_grace_period_fails_batch`).
- **Symptom:** With a worker's grace period of 610 s, its dispatcher was killed after 145 s.
- **Cause:** The template read only `workerDefaults`.
- **Fix:** Dispatchers, and log nodes, which dispatch too, get 15 s more than any entry of `workers`.
- **Cost:** None.
- **Test:** `TestHostsOfStagesOutlastEveryWorker`.
