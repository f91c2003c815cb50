# K1: a recovery lost the fence of an added cell

**Found by.** The tester of known issues (`known/recover_loses_fence`).

**Symptom.** 34 of 34 keys of the added cell ran twice at an `at_most_once` stage.

**Cause.** The recovered cell trusted its own chain, which lacked the addition.

**Fix.** Each log node hears from the leaders of added cells whether they are active. A leader that may lack a fence answers `unknown` for the keys behind
it, and refuses changes, until `cell add` has been repeated.

**Cost and limits.** See [RB1](bug-RB1-unlisted-cell-keys-run-twice.md) and [RB7](bug-RB7-restored-cell-holds-keys-back.md), which corrected this fix.

**Test.** `TestRecoveredCellDeniesNoKeyOfACellWhoseAdditionItHasLost`.

## A survivor without the registration

A member that was down during the whole addition knew nothing of the cell, and only the first addition needed every member, for its feature level.
`cell add` now waits until every member of the earlier cells has committed the registration (`TestNoKeyMovesUntilEveryMemberHasConfirmedTheRegistration`).
So no cell can be added while a member is down.

**Remains.** A disk that was copied before the addition, with the old `topology.json`, while the added cell is down: 16 of 16 keys ran again
(`operator/recover_from_old_disk_reruns_keys`). Every input of that node equals that of a cluster that never added a cell, where a recovery must serve all keys.
A gateway could pass on what it knows, but one that has restarted with the old topology knows nothing either.
