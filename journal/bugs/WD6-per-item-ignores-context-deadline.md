# WD6: `stage.PerItem` ignored the deadline of its context

- **Found by** the tester of the fix of TD4, which caused it.
- **Symptom:** An `at_most_once` handler passed a context of 2 s. Items started after it had ended, and 11 of 16 ended as `effect_unknown`.
- **Cause:** The middle of the stage's timeout replaced the middle of the context's remaining time.
- **Fix:** The earlier of the two applies. It has no cost.
- **Test:** `TestShorterContextLimitsTheStartsOfAnAtMostOnceBatch`.
