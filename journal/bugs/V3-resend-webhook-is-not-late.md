# V3: the webhook of `submit --resend` was not late

**Found.** By the leads tester. With a deadline of 1 s, the webhook said `late: false` 2.2 s after the first attempt (`leads/resend_webhook_is_not_late`).

**Cause.** A resend without a start time began a new deadline.

**Fix.** That of [H3](H3-resend-without-start-time.md): such a resend is never accepted.

**Test.** `TestResendIsAcceptedOnlyWithTheTimeOfItsFirstAttempt`.
