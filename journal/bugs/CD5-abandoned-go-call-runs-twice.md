# CD5: the Go SDK sent a call after its caller had returned, and its resend had expired

**Found by** the clients tester, with one of two gateways behind 8 Mbit/s, a context timeout of 1 s and a retention of 5 s: an `at_most_once` stage ran twice.

**Cause.** An abandoned call stayed in the send queue, and left it as a first attempt with a new `sent_at`.

**Fix.** A stream drops abandoned calls after it has taken the batch's `sent_at`. So every attempt is dated before its caller's return, which the leader's
test of its age (H4) relies on.

**Rejected.** Sending it as a marked resend, which cannot be refused: the calls that timed out in an overload would add to it.

**Cost.** A `Submit` whose context has already ended is usually not sent. Its answer was and is `unknown`.

**Tests.** `TestCallIsNotSentAfterItsCallerHasReturned`. `TestPayloadMayBeReusedAfterACancelledSubmit` waited for such calls to arrive, and now encodes one itself.
