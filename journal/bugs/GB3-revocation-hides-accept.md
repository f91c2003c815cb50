# GB3: a revocation made Python raise an error for a request that ran

**Found.** By the tester of the request fixes.

**Cause.** The gateway replaced the accept that it held by 401, which a client takes for a call that added nothing.

**Fix.** A submission that has started ends with 202, or with 504 before its accept. Its outcome is still withheld.

**Tests.** `TestRevocationEndsAnHTTPWaitBeforeTheOutcome`, `TestRevocationTakesEffectOnOpenCalls`,
`TestRevocationBeforeTheAcceptEndsASubmissionAsUnknown`. At first they allowed both answers, and so would have passed if the accept were always dropped.
