# WD4: one unreadable output holds a `fail_late` request until its deadline

- **Found by** the tester of the fix of [SD5](SD5-postponed-request-drops-earlier-effects.md), which caused it.
- **Symptom:** The store answers 500 for one output of a transactional stage. The request ends as `deadline_exceeded`, where a second run of that stage used to finish it in seconds.
- **Cause:** The first postponement checkpoints the effects together with the reference to that object.
- **Rejected, untried:** Checkpointing only at the second postponement, or near the deadline. The first one then discards the effects, and a request that expires before the stage has run again loses them.
  Returning to before the checkpoint would run a stage whose effects are committed. Undoing SD5's fix loses effects, which is worse.
- **Failed attempt (91d049c, undone):** The leader held the first checkpoint in memory, and ran the earlier stages again if half of the request's time was left. The script passed,
  but a short outage of the store then failed requests that had the time ([SF1](SF1-short-store-outage-fails-request.md)), and a change of the leader could lose the held effects. Two unreadable outputs in a row still held the request.
- **Fix:** The leader [holds the effects](../fail-late.md#effects-apart-from-outputs), and runs the earlier stages again if they took at most a quarter of the time left. With costlier stages the request still waits.
- **Test:** `TestFailLateRequestReplacesAnInputOnlyIfThatTakesLittleOfItsTime`.
