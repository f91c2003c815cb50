# COR14: a cancellation or an expiry at the join hides an effect in doubt

**Found by.** The core tester, and as FOL7 the follow-up tester.

**Symptom.** Under `on_part_failure: continue`, a part ended with `effect_unknown`. The request then ended with `cancelled` or `deadline_exceeded`.

**Cause.** The precedence of `effect_unknown` applied only when the last part ended.

**Fix.** Every later checkpoint logs that a part is in doubt. The one function that logs outcomes turns both codes into `effect_unknown`, whoever reported them.

**Cost.** A field in checkpoints. A request that an earlier release has taken past its join lacks it.

**Tests.** `TestSplitRequestsKeepTheirPromisesAcrossStageChanges`, `TestPartsUnderFaults`, `TestCancellationInALaterTermRevealsAPartInDoubt`.
