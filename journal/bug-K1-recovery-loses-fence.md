# K1: a recovery lost the fence of an added cell

**Found by.** The tester of known issues (`known/recover_loses_fence`).

**Symptom.** 34 of 34 keys of the added cell ran twice at an `at_most_once` stage.

**Cause.** The recovered cell trusted its own chain, which lacked the addition.

**Fix.** Each log node hears from the leaders of added cells whether they are active. A leader that may lack a fence answers `unknown` for the keys behind
it, and refuses changes, until `cell add` has been repeated.

**Cost and limits.** A cell that was ever recovered or restored holds those keys back until it has heard each registered or listed cell. It misses an
addition that neither its log nor its topology mentions until a node of the new cell connects.

**Test.** `TestRecoveredCellDeniesNoKeyOfACellWhoseAdditionItHasLost`.
