# N9: one undeletable object aborted each sweep

**Found by.** The tester of known issues (`known/undeletable_object_aborts_sweeps`).

**Symptom.** About half of 400 objects remained seven intervals after their retention.

**Cause.** The first failed deletion cancelled the others.

**Fix.** A sweep continues after a failed deletion unless the store also fails a listing, so that an outage does not cost a timeout per object.

**Cost and limits.** One listing per failed deletion.

**Test.** `TestSweepContinuesAfterUndeletableObjects`.
