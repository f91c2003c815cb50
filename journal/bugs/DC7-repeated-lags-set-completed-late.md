# DC7: after an upgrade, repeated clock lags set `completed_late` early

**Found.** By the tester of OC3's fix. A member ran 05b570c during a restart of the cell, was upgraded and became the leader. A request from after the restart was `completed_late` an hour early.

**Cause.** The `STATE` of 05b570c lacks the lags, so the member took their first repeat for a new outage in that term.

**Fix.** Only a repeat shares its entry with a model. Lags that a member learns from one make only the terms that they name late.

**Cost.** None. **Test.** `TestRepeatOfMissedClockLagsMakesOnlyTheirTermsLate`.
