# HF8: one stream's costs replace those of an idle one (open)

- **Found by** the core tester.
- **Symptom:** After another stream had run documents of 1 s, reserved requests of 10 ms were refused as `deadline_infeasible` on an idle cluster.
- **Cause:** While one stream runs alone, the model takes its costs for a change of the whole stage.
- **Not tried:** Charging that change to the stream alone. A real slowdown looks the same, and the other streams would then be accepted and late.
- **Test:** `storage/neighbour_cost_makes_stream_infeasible.py`, an expected failure.
