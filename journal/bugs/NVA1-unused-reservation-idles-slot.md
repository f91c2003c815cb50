# NVA1: an unused reservation kept a slot from reserved requests (partly fixed)

- **Found by** the tester of the fixes to admission and machines.
- **Symptom:** On two slots with an idle reservation of 300 ms, a reserved stream that needs 1.4 slots had 30 of 70 requests refused, and one late by over 20 s.
- **Cause:** WRK5's fix keeps one slot off long batches, even for an idle reservation and against reserved work. Admission still counts that slot.
- **Fix:** A stage's reserved need is exactly 0 after 9 s without a reserved request. Such stages keep no slot from a stage whose reserved requests need it.
- **Test:** `TestUnusedReservationKeepsNoSlotFromReservedRequests`.
- **Cost:** The first requests after such a silence can wait for a long reserved batch.
- **Open:** The slot stays idle beside long batches without a reservation, and admission counts it. Lending it to them would bring WRK5 back for sparse streams.
  `workers/unused_reservation_idles_slot.py --unreserved` is an expected failure.
