# K12: a neighbour voided a reservation

Found by the property test, and pinned by the admission tester. 12 to 84 of 375 reserved requests were refused or late.

- **Cause.** A neighbour's costly documents raised the shared cost curve, so each reserved request was charged as up to hundreds.
- **Fix.** A rise of the shared curve is not charged (`shared_costs.go`). This is partial: the script still has 0 to 14 misses. In one run they were late by up to 19 s, probably in batches with documents whose cost was not yet known.
- **Cost.** A stream whose own documents get costlier at the same size, and move the shared curve, shrinks all reservations at a full stage.
- **Tests.** `TestRiseOfSharedCostsKeepsTheReservation`.
