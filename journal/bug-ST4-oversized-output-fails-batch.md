# ST4: an oversized output left its batch in doubt

- **Found by:** the stages tester (`stages/oversized_output_fails_batch`).
- **Symptom:** One output of 10 MiB made seven finished neighbours `effect_unknown`.
- **Cause:** Without an object store, the worker stopped reading at 1 MiB per item.
- **Fix:** Under the protocols `batch` and `inference` it reads the documented 48 MiB more, in base64. An output within that fails alone.
  Python also cuts an error's message.
- **Cost:** A worker may hold 64 MiB more for such a response.
- **Test:** `TestOversizeOutputLeavesTheOtherResults`. The unbounded response of `TestFailedCallIsInDoubtAndIsNotRepeated` grew to the new
  limit.
