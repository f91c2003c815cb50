# ZD8: one 504 moved the Python SDK back to a paused gateway

- **Found by** the tester of the admission fixes: calls stayed late for 20 s after one gateway had paused.
- **Cause:** Any failure moved all new calls to the next gateway, even if that had just timed out.
- **Fix:** New calls avoid a gateway whose last attempt got no response. A failing call still tries every gateway, which finds one that has recovered.
- **Cost:** None.
- **Test:** `test_new_calls_return_to_an_unresponsive_gateway_only_after_it_responds`.
