# VD1: a timely resend on an idle connection got the final `resend_expired`

**Found by** the tester of HD3's fix, which caused it. With a retention of 8 s, a resend on a connection that was idle for 11 s never ran.

**Causes.** The gateway chose the retryable `unavailable` once, at the arrival. The leader's `resend_expired` replaced that choice, and an age that passed the limit
later never got it. The gateway also closed the connection, so a proxy gave each further resend another idle one.

**Fix.** The reason is chosen with the reply: an expiry is final only if it holds without the idle time. The connection stays open, since the response ends its idle time.

**Cost.** None. A pool that rotates its connections needs one resend for each idle one.

**Tests.** `TestExpiryIsFinalOnlyWithoutTheNetworkDelay`. `TestResendThatMayBeStaleOnlyReadsItsKey` now resends on the same connection.
