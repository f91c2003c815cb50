# LC2: a slow feed reader got `DATA_LOSS` for an expired result

**Found.** As a tester's lead. It was reproduced against a scripted gateway only.

**Cause.** `ReadRange` downloads a result long after it has read the page, and the sweep may have removed the object by then.

**Fix.** After `DATA_LOSS`, the SDK reads the offset again, and reports `OUT_OF_RANGE` if that is the answer.

**Test.** `TestResultThatExpiresBeforeItsDownloadIsNoDataLoss`.
