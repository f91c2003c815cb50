# NCL2: the failed attempts of a split kept a full store full

**Found by.** The tester of clients and connectors.

**Symptom.** All 30 objects of a store of 30 MB were parts of abandoned attempts, and the request waited for good.

**Cause.** Each attempt wrote all parts under new names, and a sweep keeps every output of an unfinished request.

**Fix.** A worker that cannot store all parts deletes the others in the background, after the outage if need be. It never reported their names, so nothing can refer to them.

**Test.** `TestFailedSplitDeletesItsStoredParts`, and `split_attempts_fill_object_store.py`.

**Cost and limits.** Workers need the permission to delete, and log a warning without it. The parts of a worker that crashes, and a write that lands after its timeout, still stay until the request expires.

**Rejected.** A sweep cannot tell these parts from outputs on their way to the log. Names derived from the content would not help a handler whose output varies, or a versioned bucket.
