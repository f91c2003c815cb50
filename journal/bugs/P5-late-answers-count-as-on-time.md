# P5: answers with `late: true` counted as on time

**Found.** By the deployment tester, with `--late-margin 100ms`: 30 of 30.

**Cause.** The metric had its own verdict, without the margin.

**Fix.** An HTTP result is counted by the verdict that is written. A wait that ends with 202 counts as `accepted`.

**Tests.** `TestAnswerIsCountedByTheVerdictThatWasSent`.
