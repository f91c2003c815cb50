# NVS3: requests waited 0.1 s for a machine that could not serve them

**Found by.** The tester of NCP5's fix, which caused it.

**Symptom.** Beside a canary, another stream's bad documents made 16 of 16 tight requests late at an idle `at_most_once` stage.

**Cause.** Any linked machine without a streak of failures counted as an alternative.

**Fix.** It must belong to the same pool, and have the object store.

**Tests.** `TestRequestsDoNotWaitForAMachineThatCannotServeThem`.

A machine whose slots all run long batches of another stage still counts. That was not run.
