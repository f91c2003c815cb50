# ST4: an oversized output left its batch in doubt

- **Found by:** the stages tester (`stages/oversized_output_fails_batch`).
- **Symptom:** One output of 10 MiB made seven finished neighbours `effect_unknown`.
- **Cause:** Without an object store, the worker stopped reading at 1 MiB per item.
- **Fix:** Under the protocols `batch` and `inference` it reads the documented 48 MiB more, in base64. An output within that fails alone.
  Python also cuts an error's message.
- **Cost:** A worker may hold 64 MiB more for such a response.
- **Test:** `TestOversizeOutputLeavesTheOtherResults`. The unbounded response of `TestFailedCallIsInDoubtAndIsNotRepeated` grew to the new
  limit.

## Beyond 64 MiB

- **Cause:** The worker still stopped reading at the higher limit, and the decoders for JSON and MessagePack buffer each string whole.
- **Fix:** A response above that limit is read to its end through a filter, which replaces each result that is too large by itself with an
  error. Under `inference` it replaces string elements. What is still too large after that is an invalid response.
- **Rejected:** Cutting long strings, since a cut output that decodes to less than the limit would be a wrong result. Telling the service the
  limit, which helps only the Python package.
- **Cost:** The worker reads such a response until it ends or the stage's timeout passes, and holds its valid results twice.
- **Test:** `TestResultThatExceedsTheWholeResponseLimitFailsAlone` and the others in its file. The unbounded response of
  `TestFailedCallIsInDoubtAndIsNotRepeated` was an oversized output, for which it expected this bug. It now has the same size outside any result.
- **Follow-up:** A tester showed that a connection lost inside such a response used an attempt (TC9), since every error of the filter counted as an
  invalid response. `TestConnectionThatEndsInAnOversizeResultIsALostService` covers it.
