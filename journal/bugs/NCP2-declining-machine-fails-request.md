# NCP2, NCP4: a request that one machine declined or deferred visited that machine's other slots

**Found by.** The tester of the core.

**Symptom.** A request that a machine with 16 slots declined failed after 9 calls there, beside 48 idle slots (NCP2). A background request that it deferred took up to 113 s (NCP4).

**Cause.** A retry waited for another machine only if it named the one on which it had failed. A decline did not record that, and a copy from the leader has no such record.

**Fix.** Every request that was declined, deferred or postponed waits for a machine that is not failing, whichever one it last visited. See [NCP1](NCP1-worker-without-store-strands-upload.md).

**Tests.** `TestUnstartedRequestWaitsForASlotOfAnotherMachine`, `TestRequestLeavesALargeMachineThatDoesNotStartIt`, and the defect "declining" in `TestQueuedRequestStartsOnAnIdleSlot`.

**Cost.** A document that every machine declines waits up to 0.5 s for each attempt while some machine has not been tried and has no idle slot.
