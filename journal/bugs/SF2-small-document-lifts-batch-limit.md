# SF2: one fast document lifts the limit on `at_most_once` batches (part of HF9)

- **Found by** the tester of the fix of [HF9](HF9-burst-after-lone-requests-times-out.md).
- **Symptom:** After one document of 10 ms, 131 of a later burst of 150 ended as `effect_unknown`, as before that fix.
- **Cause:** `updateSafeBatchSize` keeps its maximum.
- **Fix:** None was tried. A limit that falls risks what SF3 showed: admission counts on batches that the scheduler does not send.
- **Closed** by the later fix of [HF9](HF9-burst-after-lone-requests-times-out.md). `TestAtMostOnceBurstFitsTheTimeoutWithoutAMeasuredSetup` has this case.
