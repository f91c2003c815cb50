# RG4: fast failures teach the cost model a zero cost

**Found by.** The independent check of retries, after a suspicion in [the design](../retries.md). It is open.

**Symptom.** Two workers take 0.1 s an item, and the deadline is 2 s. After 8 s of immediate permanent errors, a burst of 150 was accepted whole and 131 were late. Without those errors, 28 were accepted and none was late.

**Likely cause.** `Stage.learnFromBatch` skips only the batches of an unhealthy worker, and learns from those whose items have all failed permanently. Retries are protected by their window; new requests are not.

**Not tried.** Ignoring a batch without a successful item. A stream whose documents all fail slowly would then have no cost.

**Test.** `storage/fast_failures_lower_the_cost.py`, an expected failure.
