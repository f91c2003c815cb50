# SDK16: a bulk call that a gateway refused whole ended as `unknown`

**Found by** the tester of the SDKs. A gateway restarted while its cell had no leader. `submit` was refused at once, but Python and TypeScript resent a bulk call until their timeout.

**Cause.** The gateway answered 503 with an error, not a refusal, and the SDKs take that for a proxy's response.

**Fix.** The gateway answers as for a single submission, with an empty key: `refused`, or `unknown` for a resend. The SDKs give that answer to each request of the body.

**Tests.** `TestBulkCallThatIsNotReadGetsARefusalOrAsAResendAnUnknown`, and the shared case "a call that is refused whole".

**Cost.** Such a resend gets 504 instead of 503.

**Rejected.** Taking any 503 with the code `unavailable` for a refusal: a proxy could send that after the gateway has accepted.
