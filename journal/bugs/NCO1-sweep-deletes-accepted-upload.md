# NCO1: a sweep deleted the payload of an accepted upload

**Found by.** The tester of the core.

**Symptom.** With a `sweep_interval` of 200 ms and a stalled link, an accepted upload failed for good because its object was gone.

**Cause.** An accept stays in the core until the end of the loop's pass. The sweep's fence took the open entry at once, so an accept from before it could overflow into the next entry, after the sweep had looked for references.

**Fix.** `awaitRecords` takes the records from the core first. The barrier for moved keys had the same mistake.

**Tests.** `TestFenceOfASweepFollowsTheAcceptsOfItsPass`.
