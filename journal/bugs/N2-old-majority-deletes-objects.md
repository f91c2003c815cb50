# N2: the old members deleted the recovered cell's objects

**Found by.** The tester of known issues (`known/old_majority_deletes_objects`).

**Symptom.** 20 of 20 results from after the recovery were `result_lost`.

**Cause.** Both logs used one prefix, and each sweep removed what its own ledger lacked.

**Fix.** A recovered log writes an empty marker for its generation at its first sweep. A sweep lists the markers before it deletes, and stops at a higher
one.

**Cost and limits.** Two small listings per sweep. Old members of an earlier release ignore the marker.

**Test.** `TestLogFromBeforeAForcedRecoveryRemovesNoObject`.
