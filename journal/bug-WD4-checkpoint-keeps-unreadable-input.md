# WD4: one unreadable output holds a `fail_late` request until its deadline

- **Found by** the tester of the fix of [SD5](bug-SD5-postponed-request-drops-earlier-effects.md), which caused it.
- **Symptom:** The store answers 500 for one output of a transactional stage. The request ends as `deadline_exceeded`, where a second run of that stage used to finish it in seconds.
- **Cause:** The first postponement checkpoints the effects together with the reference to that object.
- **Fix:** The leader holds that first checkpoint in memory, and runs the earlier stages again, if the input is an object and half of the request's time is left.
  It logs the checkpoint if the second run is postponed or expires at an earlier step, or is lost at the deadline. A second run that gets as far replaces it.
- **Rejected, untried:** Discarding the first checkpoint, which loses the effects if the second run cannot store its output. Returning to before a logged one, which would run a stage whose effects are committed.
- **Cost:** One more run of the earlier stages, as in 05b570c. A change of the leader during that run loses the held effects, like a lost dispatcher; the outcome and the feed still agree.
- **Limit:** If the second output is unreadable too, or the first comes in the second half of the deadline, the request waits for the store, like any whose checkpoint is unreadable.
  `storage/fail_late_keeps_unreadable_input.py` now shows the former, as an expected failure.
- **Tests:** `TestPostponedFailLateRequestRestartsOnceAndKeepsTheEffectsOfOneRun`, `TestPostponedFailLateRequestWithoutTimeForASecondRunIsCheckpointed`.
