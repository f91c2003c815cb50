# ST15: one item's CancelledError or invalid field left its batch in doubt

- **Found by:** the stages tester (`stages/per_item_error_fails_batch`).
- **Symptom:** Fourteen neighbours ended as `effect_unknown`.
- **Cause:** `CancelledError` is no `Exception`, and the types of `final` and `skip_to` were not checked, so the whole response failed.
- **Fix:** Both now leave only their item in doubt. The flags of `StageError` are converted to bool.
- **Cost:** None.
- **Test:** `test_cancelled_error_affects_only_its_item`, `test_invalid_result_field_affects_only_its_item`.
