# ST13: accepted requests were sent an empty body after a stage was added

- **Found by:** the stages tester (`stages/default_send_changes_for_accepted`).
- **Symptom:** Five of five requests succeeded with the result of an empty document.
- **Cause:** `send` followed the stage's position in the present chain, but a request keeps the route that it was accepted with.
- **Fix:** The dispatcher marks each item whose route starts at the stage, and such an item is sent as its payload, also from the object
  store. An empty input cannot serve as the mark, since it is a valid output.
- **Cost:** The fields `Batch.is_first_stage` and `stage.Item.IsFirstStage`. Both the dispatcher and the worker must be upgraded.
- **Test:** `TestBatchNamesTheFirstStageAndTheObjectStore`, `TestOnlyTheFirstMemberCanStartARoute`,
  `TestFirstStageOfARouteIsSentThePayload`.
