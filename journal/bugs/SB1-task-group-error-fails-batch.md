# SB1: an error from a `TaskGroup` failed a whole Python batch

- **Found by:** a tester of the stage fixes.
- **Symptom:** One invalid document left all 12 of its batch as `effect_unknown`, and the others ran on beside the next batch.
- **Cause:** The fix of ST15 passed an error on if the task counted as cancelling. In Python 3.11 a `TaskGroup` leaves that count raised
  after a child has failed.
- **Fix:** Every error is its item's result. Only the end of the event loop cancels these tasks from outside, and nothing reads their
  results then.
- **Cost:** None.
- **Test:** `test_error_after_a_failed_task_group_reaches_its_item`.
