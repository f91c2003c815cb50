# OB8: a token that revokes itself is revoked, but the command fails

**Found by** the tester of the operator's tools: 30 of 30 times with one cell, against 4 of 10 in 05b570c.

**Cause.** The revocation ends the call that made it, and the command then reads the chains again with the revoked token. Without a session the SDK reported that as an outage.

**Fix.** The command takes the rejection of its own token, after it has read the chain, as the proof of success. The SDK reports a rejected token as `Unauthenticated`.

**Test.** `TestTokenThatRevokesItselfReportsSuccess`.
