# RG4: fast failures teach the cost model a zero cost

**Found by.** The independent check of retries, after a suspicion in [the design](../retries.md).

**Symptom.** Two workers take 0.1 s an item, and the deadline is 2 s. After 8 s of immediate permanent errors, a burst of 150 was accepted whole and 131 were late. Without those errors, 28 were accepted and none was late.

**Cause.** `Stage.learnFromBatch` skipped only the batches of an unhealthy worker, and learned from those whose items have all failed permanently. Retries are protected by their window; new requests are not.

**Fix.** A batch without a successful item is no sample if it took under a tenth of its predicted time. Documents that fail slowly still have their cost. With a threshold of a half, the same burst had 27 accepted and none late.

**Test.** `TestItemsThatFailAtOnceKeepThePredictedCost`.
