# HF8: one stream's costs replace those of an idle one (open)

- **Found by** the core tester.
- **Symptom:** After another stream had run documents of 1 s, reserved requests of 10 ms were refused as `deadline_infeasible` on an idle cluster.
- **Cause:** While one stream runs alone, the model takes its costs for a change of the whole stage.
- **Failed attempt:** `detectShift` reopened only the class's factor if all outliers were its own and another class was measured. The idle stream was no longer refused, but a new one was in one of two runs.
  A real slowdown looks the same: after a fourfold one, the setup was learned as item cost, and a simulated burst was 18% on time instead of 100%.
- **Test:** `storage/neighbour_cost_makes_stream_infeasible.py`, an expected failure.
