# HF8: one stream's costs replace those of an idle one (partly fixed)

- **Found by** the core tester.
- **Symptom:** After another stream had run documents of 1 s, reserved requests of 10 ms were refused as `deadline_infeasible` on an idle cluster.
- **Cause:** While one stream runs alone, the model takes its costs for a change of the whole stage.
- **Failed attempt:** `detectShift` reopened only the class's factor if all outliers were its own and another class was measured. The idle stream was no longer refused, but a new one was in one of two runs.
  A real slowdown looks the same: after a fourfold one, the setup was learned as item cost, and a simulated burst was 18% on time instead of 100%.
- **Fix for a new stream:** Its far outliers changed only its own class for its first 8 items, which can be two batches, while a class needs 8 batches to find a far cost.
  They now do so until one of its batches has matched the prediction. A real slowdown still shows in the streams that have matched before.
- **Cost:** A slowdown that only a new stream meets counts as its own cost, until another stream runs.
- **Open:** A stream whose documents become costly looks like a slower stage. Its neighbour's 10 ms are then predicted as 47 ms.
- **Tests:** `TestCostlyBatchesOfANewStreamDoNotSlowTheStage`, and `TestStreamThatBecomesCostlyDoesNotSlowTheStage`, an expected failure.
