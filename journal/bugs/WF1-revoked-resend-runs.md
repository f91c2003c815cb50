# WF1: after a gateway's pause, resends with a revoked token ran

**Found by** the tester of [CF3's fix](CF3-paused-gateway-uses-old-chain.md): 754 of 2,400 ran.

**Cause.** A resend without a live leader waits among the lookups, where only cancels tested their token again.

**Fix.** Submissions test it there too. A revoked token's resend is not sent, and gets `unknown`. It costs one map lookup per waiting submission.

**Test.** `TestWaitingResendIsNotSentIfItsTokenIsRevoked`.
