# DSH3: a request whose parts all failed read as a plain success

**Found by.** The dashboard tester.

**Symptom.** With `on_part_failure: continue`, the lookup did not mention the failed parts.

**Cause.** `writeOutcome` ignored the counts.

**Fix.** It prints them.

**Tests.** `TestExplanationCountsFailedPartsAndNamesTheFailedStage`.
