# NFN1: a delayed release ends a later hold after outages of two cells (open)

- **Found by** the tester of NLT1's fix, in three runs of three, and also before that fix.
- **Symptom:** A hold times out while one cell is down. A release reads `hold_version`, and its `DELETE` is delayed. A second hold starts while the other cell has no leader, and succeeds. The old `DELETE` then ends it.
- **Cause:** Since NOP4's fix, each side of an outage can change a hold, so two holds can get the same `hold_version`.
- **Next attempt:** Give each change a version that no other cell can assign. None has been tried.
- **Test:** `operations/delayed_release_ends_later_hold.py`, an expected failure.
