# NCP5: one broken machine kept the requests of an `at_most_once` stage

**Found by.** The tester of the core.

**Symptom.** At light load, 86 of 90 requests ended as `effect_unknown` on one machine with 16 slots, beside three idle machines.

**Cause.** Each slot backed off only after seven failures of its own, and only retries avoided a failing machine. Such a stage has none.

**Fix.** There, failures in a row are also counted for the whole machine. After seven, its slots are offered a batch last, once the queue has waited 0.1 s, during which the shard claims idle slots elsewhere. 7 of 90 requests then failed.

**Tests.** `TestAtMostOnceRequestsLeaveAMachineWhoseSlotsKeepFailing`, `TestBrokenMachineServesAQueueThatNoOtherTakesAndRecovers`.

**Rejected.** Suspending the whole machine: one stream's bad documents would take machines from the others for up to 16 s.

**Cost and limits.** After a run of bad documents, a request can wait 0.1 s for each period with a queue. A queue that the other machines cannot serve still reaches the broken one, whose slots then back off one by one. Each shard counts by itself.
