# COR15, WRK8: a canary at one stage kept a machine's other stage from all but one partition

- **Found by** the core tester and the workers tester.
- **Symptom:** Half of the requests were refused as `unavailable`.
- **Cause:** A canary at any stage made the whole worker one, and such a kind was never shared.
- **Fix:** A kind names the stages at which it is a canary, and is shared if any other of its stages needs that.
- **Test:** `TestCanaryIsSharedOnlyForStagesWithoutAStableWorker`, `TestCensusNamesTheStagesOfACanaryOfAnyShare`.
- **Cost:** One field changes its type.
