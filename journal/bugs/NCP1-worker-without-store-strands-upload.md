# NCP1: one worker without the store stranded uploads beside idle workers

**Found by.** The tester of the core.

**Symptom.** At light load, an upload stayed `waiting_for_store` for as long as one of four workers lacked the store.

**Cause.** [NCL6's fix](NCL6-worker-without-store-keeps-getting-requests.md) excludes a worker once another of its pool has used the store. Nothing sent the postponed request to another, and the idle slots kept the shard from claiming one.

**Fix.** A machine with an outage of the store is a failing machine, as is one with a failed slot. While only some machines have an outage, a request that was postponed for the store is isolated like a retry.
It then prefers another machine, and waits up to 0.5 s for a claimed slot. Its transfer there excludes the first machine. A late request waits the whole 0.5 s, since its retry delay of 10 ms is shorter than a claim.

**Tests.** `TestUnstartedRequestWaitsForASlotOfAnotherMachine`, `TestRequestLeavesALargeMachineThatDoesNotStartIt`, and the defect "without the store" in `TestQueuedRequestStartsOnAnIdleSlot`.

**Rejected.** Treating a postponement as a decline: an outage of the whole store would suspend the workers for small requests too, and a slow download needs the worker that has prefetched it.

**Cost and limits.** The first request takes one to two seconds, for its trip to the leader. In an outage of the whole store, postponed requests try each machine until all have reported it. A worker that can list and write but not read reports no outage, and is not avoided.
