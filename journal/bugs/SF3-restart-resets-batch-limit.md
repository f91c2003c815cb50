# SF3: a dispatcher's restart made a steady stream late

- **Found by** the tester of the fix of [HF9](HF9-burst-after-lone-requests-times-out.md).
- **Symptom:** After a SIGTERM, about 170 of 720 reserved requests were late and 275 refused.
- **Cause:** The successor began with batches of one, while admission counted on full ones.
- **Fix:** The limit was first restricted to deadlines that leave time for small batches, and then undone.
- **Test:** `TestAtMostOnceBurstWithNoTimeForSmallBatchesIsOnTime`.
