# O15: a replacement with another cell's address stopped all results

**Found by.** The operator and storage testers (`operator/wrong_replacement_address_stops_cell`, `storage/other_cells_address_stalls_cell`).

**Symptom.** The cell kept accepting and finished nothing, also after `member cancel`.

**Cause.** Dispatchers took the other cell's leader for this one's, and replaced the addresses by its list.

**Fix.** A log node's greeting has its name and cell, and the dialer refuses another cell. `member replace` refuses an address at which another node
answers.

**Cost and limits.** A node of an earlier release sends no identity, and is not checked.

**Test.** `TestLogNodeIsNotTakenForOneOfAnotherCell`.
