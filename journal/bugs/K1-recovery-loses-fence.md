# K1: a recovery lost the fence of an added cell

**Found by.** The tester of known issues (`known/recover_loses_fence`).

**Symptom.** 34 of 34 keys of the added cell ran twice at an `at_most_once` stage.

**Cause.** The recovered cell trusted its own chain, which lacked the addition.

**Fix.** Each log node hears from the leaders of added cells whether they are active. A leader that may lack a fence answers `unknown` for the keys behind
it, and refuses changes, until `cell add` has been repeated.

**Cost and limits.** See [RB1](RB1-unlisted-cell-keys-run-twice.md) and [RB7](RB7-restored-cell-holds-keys-back.md), which corrected this fix.

**Test.** `TestRecoveredCellDeniesNoKeyOfACellWhoseAdditionItHasLost`.

## A survivor without the registration

A member that was down during the whole addition knew nothing of the cell, and only the first addition needed every member, for its feature level.
`cell add` now waits until every member of the earlier cells has committed the registration (`TestNoKeyMovesUntilEveryMemberHasConfirmedTheRegistration`).
So no cell can be added while a member is down.

## An old disk with the old `topology.json`

While the added cell was down, 16 of 16 of its keys ran again. A gateway's hello now says how many added cells it knows, from its own topology or from a chain, and a
recovered cell treats those like the cells of its own topology.

Only a hello during the node's 5 s wait for added cells counts. Otherwise a gateway that gets the new topology before `cell add` would stop half of the keys of a running
cell that was once recovered, and the registration too, since that cell does not dial the new one.

**Cost.** The field `GatewayHello.added_cell_count`. If a log node of a recovered cell starts while only a gateway lists a prepared cell, it holds keys back as in RB7, until it is
restarted with the current topology. The error says so.

**Tests.** `TestRecoveredCellHoldsBackTheKeysOfACellThatOnlyAGatewayKnows`, `TestRecoveredCellLearnsOfAStoppedCellFromAGateway`.

**Remains** if no gateway that knows the cell connects during that wait (`operator/recover_from_old_disk_reruns_keys`, whose gateway now has the old topology too).
With only such gateways, every input of the recovered node and of the gateways equals that of a cluster that never added a cell, where a recovery must serve all keys.

## Resolution

Fixed by [history IDs](../history-ids.md): the operator states the cell count, and the recovery logs it. That replaced the hearing of added cells, the 5 s wait and the gateways' count, with their tests.

**Tests.** `TestRecoveryFromFilesThatPredateAStoppedCellRunsNoneOfItsKeysAgain` replaces the script.
