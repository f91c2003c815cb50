# USR10: `explain` blamed a stage that most requests skip

**Found by.** The user tester.

**Symptom.** A stage that always took 1 s was said to have slowed from 105 ms.

**Cause.** Its normal time was divided by all on-time requests, nine tenths of which skipped it.

**Fix.** The records count the requests that enter each stage. A normal time is scaled to the share of the late requests that entered it.

**Tests.** `TestStageThatMostRequestsSkipIsNotBlamedForItsUsualTime`.
