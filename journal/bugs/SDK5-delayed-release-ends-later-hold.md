# SDK5: a delayed release ended a later hold

**Found by.** The tester of the SDKs.

**Symptom.** A proxy held the first attempt of `release_stage` for 12 s. It then ended a hold that had been set since.

**Cause.** The call named no version, so it applied whenever it arrived.

**Fix.** A stage has a `hold_version`, which every hold and release raises. The three SDKs read it first and pass it. A call with an earlier one changes nothing.

**Tests.** `TestDelayedAttemptUndoesNoLaterHoldOrRelease`, `TestDelayedReleaseEndsNoLaterHold`.

**Cost.** One more round trip, a `GET` in the API, and a new chain version for each call. Plain HTTP without the parameter stays unconditional.

**Rejected.** Ordering the calls by their first-sent times would let a slow clock lose a real release.
