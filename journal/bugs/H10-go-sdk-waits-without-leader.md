# H10, C9: the Go SDK waited without limit while a cell was down

**Found.** By the history and clients testers. An accepted call returned only with its context.

**Cause.** Only the resend queue had a timeout, and a gateway never ends an accepted call.

**Fix.** Pongs list the cells without a leader. Their accepted calls end as `StatusAccepted` after `ResendTimeout`.

**Tests.** `TestAcceptedCallEndsAfterResendTimeoutWithoutALeader`.
