# NVG5: a waiting submission that had run got a bare 404

**Found by** the tester of the gateway's fixes. With a `retention` of 5 s and a congested link, 33 to 38 of 120 waiting POSTs got 404 `not_found`.

**Cause.** The leader dropped a waiter's only copy of the outcome, which expired before the gateway read it again. The gateway passed that read's error on, although the call was accepted. A failover or a lost link that outlasts `retention` had the same effect.

**Fix.** No outcome is dropped; see [NVG4](NVG4-waiters-of-many-streams-filled-the-outcome-queue.md). If an accepted HTTP call still finds its request expired, or its key reused, it gets 202 `accepted` with its `request_id` and the error `not_found`. The SDKs already report that. On a gRPC stream, the accept precedes the error.

**Cost.** `error` in a 202 is no longer always null.

**Tests.** `TestEveryWaiterGetsItsOutcomeOnACongestedLink`, `TestWaitingCallReportsItsAcceptIfItsOutcomeExpiresUnread`, and `TestWaitingCallNeverGetsTheOutcomeOfALaterRequestWithItsKey`, which had required the 404.
