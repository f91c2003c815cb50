# BG1: on small pools, a steady background stream got too few desired replicas

- **Found** in the simulator, with the measurements of [autoscaling](../autoscaling.md).
- **Symptom:** Beside deadlines of 150 ms, up to 29% of a background stream with a deadline of 200 s was late under an autoscaler.
- **Cause:** Background batches leave up to the square root of a pool ready for tight requests. The estimate counted those workers as the backlog's.
- **Fix:** The estimate adds the workers that the present allowance keeps ready, at most as many as the due work needs. Seeds 3, 4 and 5 of the reported workload went from 82, 71 and 83% on time to 100%. Seed 1 had 100% before and after.
- **Test:** `TestBackgroundWorkDoesNotCountOnTheReadyWorkers`.
- **Cost:** Up to a square root of the pool in further replicas, while a backlog with a deadline runs beside tight streams that miss theirs.
