# AD1: a new, slow stage desires one replica

Found by a developer, in the code. With 2 s per document and two requests per second, `desired_replicas` was still 1 after 40 s. With a warm cost model it was 7.

- **Cause.** The estimator ignores all work until the stage's cost model has seen 32 batches. Only late work adds a replica before that.
- **Open.** No fix was built. Counting work from the first batches would multiply a slow first batch, such as one that loads a model, by the whole request rate, and hold that peak for 30 s.
- **Test.** `cold_stage_desires_one_replica.py`, an expected failure.
