# N11: a null in a model's text output succeeded

- **Found by:** the tester of the known issues (`known/null_text_output_succeeds`).
- **Symptom:** The request's result was `[null]`.
- **Cause:** Only the elements of numeric outputs were checked.
- **Fix:** `BYTES` and `BOOL` outputs are checked too. In the same code, metadata from before a model's reload failed valid inputs, so the
  worker now reads it again before it fails one.
- **Cost:** Two GET calls for a batch with an input that does not fit.
- **Test:** `TestNullOutputFailsItsItem`, `TestItemIsNotFailedByStaleMetadata`.
