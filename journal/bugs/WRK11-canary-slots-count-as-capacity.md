# WRK11: starting canary machines took capacity away

- **Found by** the workers tester.
- **Symptom:** With four machines of a canary of 5% beside two stable ones, 277 of 1,200 requests were on time.
- **Cause:** Slots start at the first stage. The canary's idle ones lowered that stage's pressure, so it gave its stable slots away.
- **Fix:** A stage's pressure counts the canary's slots only as far as admission does. Its surplus slots go to any stage with work for which their version is no canary.
- **Test:** `TestSurplusCanarySlotsAreNoCapacityOfTheirStage`.
- **Cost:** None known.
