# AD1: a new, slow stage desired one replica

Found by a developer, in the code. With 2 s per document and two requests per second, `desired_replicas` was still 1 after 40 s. With a warm cost model it was 7.

- **Cause.** The estimator ignored all work until the stage's cost model had seen 32 batches.
- **Fix.** A cold stage's demand is its request rate times the least measured run time per item, once there are more batches than workers. It is at most four times the workers, and is not held as a peak. The same run now desires 5.
- **Rejected.** Counting predicted work from the first batch would multiply the loading of a model by the whole request rate, and hold that peak for 30 s.
- **Cost.** A cold stage whose batches are still small can ask for more than it needs once they are full.
- **Test.** `TestColdStageIsSizedByItsRunTimesWithoutTheFirstBatch`.
