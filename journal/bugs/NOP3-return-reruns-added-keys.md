# NOP3: after a return to the former members, an added cell's keys ran again

**Found by.** The tester of the operator's tools.

**Symptom.** 16 of 16 requests of a cell that was added after the recovery read as `not_found`, and ran twice at an `at_most_once` stage.

**Cause.** Only a recovery's entry stated how many cells may be active, and the former members' log has no such entry.

**Fix.** `vireo recover`, `cell init` and the chart record the history IDs in `listing_history_ids` of the topology. A log node that starts in another history has returned, and holds back the keys of all listed cells until `cell add` is repeated.

**Test.** `TestFormerMembersHoldBackTheKeysOfACellThatWasListedInAnotherHistory`, and `former_members_rerun_keys_of_added_cell.py`.

**Cost and limits.** One field in `topology.json`. A file that an earlier release wrote lacks it until the next recovery or addition. As after a recovery, a cell that was only prepared before the return holds back keys too.

**Rejected.** Trusting `added_cell_count` always would stop keys between the listing of a cell and `cell add`. Asking the added cell or the gateways fails while they are down; see [K1](K1-recovery-loses-fence.md).
