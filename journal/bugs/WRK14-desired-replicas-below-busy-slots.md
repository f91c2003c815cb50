# WRK14: `desired_replicas` was a quarter of the busy slots

- **Found by** the workers tester.
- **Symptom:** With documents of 2 s that ran alone on four busy slots, the metric was 1. A fleet that followed it had 71 to 81% on time.
- **Cause:** Batches of one leave the model's prior, that most of the run time is setup (HF9). The estimate assumed full batches.
- **Fix:** Until 32 items have shared a batch, the estimate is at least the arrival rate times the measured run time of an item, up to the present fleet.
- **Rejected:** Charging each arrival a whole setup, which would multiply the first burst by `max_batch`. The busy time itself, which a backlog raises to any fleet's size.
- **Test:** `TestBatchesOfOneItemAreSizedByTheirRunTime`.
- **Cost:** A stage with a real setup keeps its busy workers until it has formed batches. The count restarts with each leader.
