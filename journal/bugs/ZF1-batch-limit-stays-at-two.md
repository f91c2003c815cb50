# ZF1: `at_most_once` batches stayed at two items

- **Found by** the tester of the second fix of [HF9](HF9-burst-after-lone-requests-times-out.md).
- **Symptom:** With 0.6 s for one item, 0.8 s for more and a `timeout` of 1.5 s, about 350 of 480 reserved requests were refused at an eighth of the capacity.
- **Cause:** The limit grew by less than one item, so no larger batch was ever measured.
- **Fix:** The limit is undone.
- **Test:** None of its own, since the limit no longer exists. The tester's two scripts pass.
