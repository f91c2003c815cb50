# H8, C15: a cancel that returned `not_found` cancelled a later request

**Found.** By the history and clients testers. An attempt that the network had delayed arrived after the key was submitted.

**Cause.** A cancel named only its key.

**Fix.** Both SDKs read the key, and then cancel its request ID (`Call.request_id`, header `Vireo-Request-Id`). The gateway repeats a cancel with the
ID that it has learned.

**Cost.** One more round trip per cancel.

**Also.** A reply for a later request with the same key ended a Go call without releasing its tag, so the next reply answered it again.

**Tests.** `TestCancelIsSentOnlyWithTheIDThatAReadHasReturned`, `TestCancelWithAnotherRequestIDCancelsNothing`,
`test_cancel_of_an_absent_key_only_reads`, `TestReplyForAReusedKeyReleasesItsCall`.

**Checked** after its script had become obsolete. Each of `TestCancelIsSentOnlyWithTheIDThatAReadHasReturned`, `TestCancelNamesItsRequestToTheLeader` and
`TestCancelWithAnotherRequestIDCancelsNothing` fails if the SDK, the gateway or the leader, in that order, omits the ID.
