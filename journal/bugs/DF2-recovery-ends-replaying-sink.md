# DF2: a recovery ended a webhook sink that was retrying parked outcomes

- **Found by** the tester of the fix of [CF2](CF2-recovery-drops-parked-webhooks.md).
- **Symptom:** The sink exited with "has no outcome feed". Nothing was lost.
- **Cause:** The survivor had gone down before the first parking, which creates the parked feed. A replay expected only `OUT_OF_RANGE`.
- **Fix:** A replay ends without an error if the parked feed does not exist. CF2's check then returns the sink to those outcomes.
- **First attempt:** It missed the replay's first read of the status, so CF2's test failed in 2 of about 20 runs.
- **Same mistake elsewhere:** A sink still exits if the recovery has lost its registration or the stream's `outcome_feed`. That is intended: the operator has to repeat those changes.
- **Test:** `TestReplayEndsIfTheCellHasLostItsParkedFeed`.
