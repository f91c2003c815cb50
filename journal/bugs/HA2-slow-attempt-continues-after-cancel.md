# HA2: a hedged request's slow attempt ran later stages after `cancelled`

- **Found by:** a tester of the earlier fixes (`dispatch/slow_attempt_continues_after_cancel`).
- **Symptom:** Two stages started about 12 s after the outcome.
- **Cause:** A worker sends its outputs straight to the next stage. No inventory listed its attempt once the hedge had won, and the hosts
  had forgotten the cancellation when the output came.
- **Fix:** An inventory lists such an attempt, as it does that of a group, so the outcome waits for it.
- **Cost:** A cancel waits for the slow attempt, up to the stage's timeout.
- **Test:** `TestInventoryListsASupersededAttempt`.
