# NCP3: a partition whose only worker lacked the store got no other

**Found by.** The tester of the core.

**Symptom.** 24 of 45 uploads had no outcome, while two workers of the other partition were idle.

**Cause.** The census counted a worker as failing only for failed batches, and a postponed item is no failure.

**Fix.** It also counts a worker that reports an outage of the store. The partition gets guests, to which [NCP1's fix](NCP1-worker-without-store-strands-upload.md) sends the postponed requests.

**Test.** `TestCensusCountsAWorkerWithoutTheStoreAsFailing`.

**Cost.** In an outage of the whole store, a partition borrows the workers of another until those have reported it too.
