# PAR16: a split failure has the wrong `resume_stage`

**Found by.** The parts tester.

**Symptom.** The list named the first stage of the parts, and the retry was skipped once that stage was removed.

**Cause.** The ledger took the step of the list.

**Fix.** It takes the earliest resume point of the failed parts.

**Cost.** None. Failures that are stored already keep their stage.

**Tests.** `TestFailureNamesTheStageOfItsFailedPart`.
