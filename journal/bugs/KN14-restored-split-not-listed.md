# KN14: a split request that a restore fails is missing from the failure list

**Found by.** The final audit.

**Symptom.** `vireo requests list` omitted it, and `requests retry` neither ran nor named it.

**Cause.** The restore kept no failure for a request with a list of parts, since a retry could repeat their effects.

**Fix.** It keeps every failure. The ledger rules out the retry, as `effect_committed`, only if the request waited for parts whose stages have an effect.

**Cost.** None.

**Tests.** `TestRestoreFailsASplitRequestWhosePartsHaveAnEffectAhead`, which required the omission before, and `TestRestoredSplitRequestIsRetriedIfItsPartsHaveNoEffect`.
