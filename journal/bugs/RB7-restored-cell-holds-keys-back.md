# RB7: a restored cluster held keys back for a cell that was never added

**Found by.** The tester of the recovery fixes (`restored_cell_blocked_by_failed_addition`).

**Symptom.** With a prepared cell down, half of the new requests and `token revoke` failed after an election.

**Cause.** The fix of K1 took any feed gap for a possibly lost fence, but a restore sets every cell's fence itself.

**Fix.** Only a gap after `restore_id` counts.

**Cost and limits.** A cell that was recovered by force still holds those keys back until the listed cell answers. It cannot tell whether that cell
was prepared before or after the recovery.

**Test.** `TestRestoredCellServesEveryKeyBesideACellThatWasNeverAdded`.

**Why that stays open.** `operator/recovered_cell_waits_for_unadded_cell` shows it. The survivor's log and topology are the same whether the listed cell was never added, or was
added in the lost part of the log. Serving the keys would bring K1 back, which is worse. That `cell add` now waits for every member does not settle it, since the survivor's disk can be an old copy.

## Resolution

Fixed by [history IDs](../history-ids.md): only the stated count and the log's registrations hold keys back, and no later topology does.

**Tests.** `TestRecoveredCellServesEveryKeyBesideACellThatWasNeverAdded` replaces the script.
