# ST5: with large documents, `per_item` missed its answer at the timeout

- **Found by:** the stages tester (`stages/large_batch_misses_timeout_answer`).
- **Symptom:** Eleven neighbours of a hanging 20 MB document ended as `effect_unknown`.
- **Cause:** `timeout_ms` was computed before encoding and counted after decoding, which took longer than the margin of 250 ms.
- **Fix:** The header `Vireo-Timeout-Ms` is computed after encoding and counted from its arrival. The server also answers earlier in
  proportion to the outputs that it must send.
- **Cost:** A new header. A running item loses 1 s for each 50 MB of finished outputs, up to a quarter of the timeout.
- **Test:** `test_timeout_includes_the_transfer_of_the_request`, `test_answer_leaves_time_to_send_large_outputs`.
