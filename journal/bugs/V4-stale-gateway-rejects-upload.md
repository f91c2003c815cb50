# V4: a cut-off gateway answered 413 for a valid upload

**Found by.** The tester of open leads (`leads/stale_gateway_rejects_upload`).

**Symptom.** Even the resend of a succeeded upload got `payload_too_large`.

**Cause.** The gateway had missed the addition of `object_store`.

**Fix.** As for [C5](C5-stale-gateway-denies-stream.md): a size limit is final only while the gateway reaches a leader.

**Cost and limits.** None beyond C5's.

**Test.** `TestGatewayWithoutALeaderDeniesNothingThatItMayHaveMissed`.
