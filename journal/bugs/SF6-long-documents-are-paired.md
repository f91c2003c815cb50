# SF6: documents of over half the timeout run in pairs (part of HF9)

- **Found by** the tester of the fix of [HF9](HF9-burst-after-lone-requests-times-out.md).
- **Symptom:** 44 of 60 `at_most_once` requests ended as `effect_unknown`, as before that fix.
- **Cause:** A lone item cannot tell the setup from its own cost, so the limit is never below two.
- **Fix:** None was tried. A limit of one would keep a stage with a long setup from ever batching.
- **Closed** by the later fix of [HF9](HF9-burst-after-lone-requests-times-out.md). `TestAtMostOnceBurstFitsTheTimeoutWithoutAMeasuredSetup` has this case.
