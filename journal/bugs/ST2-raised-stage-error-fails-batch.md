# ST2: a raised StageError failed its whole batch

- **Found by:** the stages tester (`stages/raised_stage_error_fails_batch`).
- **Symptom:** Twenty valid documents ended as `stage_error`, with a message that quoted another stream's payload.
- **Cause:** The server repeated a raised `StageError` as the result of every item.
- **Fix:** For several items it is in doubt, or deferred with `retry_after_s`, under a fixed message. The item at fault gets the message
  once it runs alone.
- **Cost:** Such a batch runs again in smaller ones.
- **Test:** `test_raised_stage_error_reaches_only_an_item_that_ran_alone`.
