# K1: a recovery lost the fence of an added cell

**Found by.** The tester of known issues (`known/recover_loses_fence`).

**Symptom.** 34 of 34 keys of the added cell ran twice at an `at_most_once` stage.

**Cause.** The recovered cell trusted its own chain, which lacked the addition.

**Fix.** Each log node hears from the leaders of added cells whether they are active. A leader that may lack a fence answers `unknown` for the keys behind
it, and refuses changes, until `cell add` has been repeated.

**Cost and limits.** See [RB1](bug-RB1-unlisted-cell-keys-run-twice.md) and [RB7](bug-RB7-restored-cell-holds-keys-back.md), which corrected this fix.

**Test.** `TestRecoveredCellDeniesNoKeyOfACellWhoseAdditionItHasLost`.
