# H3, C1: a resend without a start time ran an expired request again

**Found.** By the history and clients testers. `vireo submit --resend` after the retention ran 5 of 5 keys twice
(`history/command_resend_reruns_after_retention`).

**Cause.** The Go SDK replaced a missing `StartedAt` by the present, so the resend claimed an age of 0.

**Fix.** Such a resend states the greatest age, and only looks its key up; older gateways do the same with that value. So that a request that was never accepted
can still be resent, `Answer.StartedAt` returns the time, and the command prints it for `--started-at`.

**Cost.** A program that resends without `StartedAt` gets `resend_expired` for an absent key. Two existing tests did so, and now pass the time.

**Tests.** `TestResendIsAcceptedOnlyWithTheTimeOfItsFirstAttempt`, `TestUnknownSubmitPrintsTheFlagsOfItsResend`.
