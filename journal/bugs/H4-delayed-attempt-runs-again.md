# H4: an attempt that a partition delayed ran its request again

**Found.** By the history tester. TCP delivered a first attempt after its resend had finished and expired (`history/delayed_attempt_reruns_after_partition`). A
gateway's link to the leader did the same.

**Cause.** Only gateways tested an age, and only that of resends.

**Fix.** The leader tests every submission. A first attempt's age counts from `sent_at`, or from the last byte of an upload. The time in the link is bounded by
the log clock of the last grant, or before that by the start of the link or the term.

**Cost.** New fields `Submission.max_age_us` and `FromGateway.min_log_clock_us`.

**Over HTTP.** A request is at most as old as its connection has been idle. Beyond a quarter of the retention, the gateway writes the first bytes of the response
and waits for their acknowledgement. A client that has given up and closed answers with a reset, and its attempt is dropped. That costs a round trip, or a delayed
acknowledgement. The Go SDK waits for a pong before it uses a new stream, so that each of its calls has `sent_at`.

**Remains.** An attempt that a proxy holds before it connects, or whose client resends without closing the first connection. A gRPC call without `sent_at`, if the
retention is below the 20 s in which keepalives end a silent connection.

**Tests.** `TestAgeOfASubmissionIncludesItsDelayInTheLink`, `TestAgeOfAFirstAttemptCountsFromItsSendTime`,
`TestFirstAttemptThatMayBeStaleStartsOnlyIfItsClientWaits`, `TestFirstCallOfANewStreamHasASendTime`.

**Why no fix exists.** `clients/proxy_holds_first_attempt` shows it. Take two histories in which a marked resend runs and expires. In one, a proxy then delivers the
first attempt on a new connection. In the other, that attempt was lost, and the client uses the expired key again at the same moment. Every node receives the same
bytes at the same times, but the first must not run and the second must. Tombstones only move that moment: they are a longer `retention`.
A held resend likewise equals a timely one with the same `elapsed_ms`. Only a send time on the cluster's clock separates them, which plain HTTP clients lack.

**Now.** Fixed. [The first-sent time](../first-sent.md) is the missing send time, and replaces the idle time and its tests. `TestHeldAttemptDoesNotRunAfterItsResendHasExpired` replaces the script.
