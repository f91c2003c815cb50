# C5: a cut-off gateway denied a new stream or token

**Found by.** The client tester (`clients/partitioned_gateway_denies_stream`).

**Symptom.** Reads of finished requests got `unknown_stream` or 401, which the SDKs took as final.

**Cause.** The gateway answered from a chain that no leader confirmed.

**Fix.** While it reaches no leader, a miss is `unavailable`, over HTTP and gRPC, and also for feeds and downloads.

**Failed attempts.** The first version sent that code with the status `error` over gRPC, which the Go SDK does not retry.

**Cost and limits.** During an outage a wrong token gets 503 instead of 401. A gateway notices a partition only after its liveness timeout.

**Test.** `TestGatewayWithoutALeaderDeniesNothingThatItMayHaveMissed`.
