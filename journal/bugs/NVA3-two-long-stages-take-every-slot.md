# NVA3: two stages with long batches take every slot

- **Found by** the tester of the fixes to admission and machines.
- **Symptom:** On two slots at 40% load, beside documents of 1 s at two other stages, 69 of 100 reserved requests of 400 ms are on time. It was 61 before WRK5's fix.
- **Cause:** No slot is protected from a stage without a running batch, so that none starves. Each of two such stages takes one.
- **Open:** `workers/two_long_stages_take_every_slot.py` is an expected failure.
