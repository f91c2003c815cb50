# H4: an attempt that a partition delayed ran its request again

**Found.** By the history tester. TCP delivered a first attempt after its resend had finished and expired (`history/delayed_attempt_reruns_after_partition`). A
gateway's link to the leader did the same.

**Cause.** Only gateways tested an age, and only that of resends.

**Fix.** The leader tests every submission. A first attempt's age counts from `sent_at`, or from the last byte of an upload. The time in the link is bounded by
the log clock of the last grant, or before that by the start of the link or the term.

**Cost.** New fields `Submission.max_age_us` and `FromGateway.min_log_clock_us`.

**Remains.** A gateway cannot see how long an HTTP request, or a gRPC call without `sent_at`, was in the network.

**Tests.** `TestAgeOfASubmissionIncludesItsDelayInTheLink`, `TestAgeOfAFirstAttemptCountsFromItsSendTime`.
