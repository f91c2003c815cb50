# NVA5: a split is accepted and late while the setup is a guess

- **Found by** the tester of the fixes to admission and machines.
- **Symptom:** With the default `max_batch` and only lone parts before, 200 parts are accepted with a deadline of 2 s, and end after 5 s.
- **Cause:** `predictPartsTime`, from REV1's fix, divides the guessed setup among a full batch.
- **Open:** `workers/split_with_guessed_setup_is_late.py` is an expected failure.
