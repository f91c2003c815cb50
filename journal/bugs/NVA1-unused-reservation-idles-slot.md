# NVA1: an unused reservation kept a slot from reserved requests

- **Found by** the tester of the fixes to admission and machines.
- **Symptom:** On two slots with an idle reservation of 300 ms, a reserved stream that needs 1.4 slots had 30 of 70 requests refused, and one late by over 20 s.
- **Cause:** WRK5's fix keeps one slot off long batches, even for an idle reservation and against reserved work. Admission still counts that slot.
- **Open:** `workers/unused_reservation_idles_slot.py` is an expected failure.
