# T6: `late` omitted the wait of a TLS 1.2 handshake

**Found.** By the lateness tester, with a distant client.

**Cause.** One time served as both the earliest and the latest bound of the arrival, so the handshake's wait was dropped for such a client.

**Fix.** A handshake's duration always counts for the first request's `late`. [K5b](K5b-request-dated-by-last-segment.md) has the attempts and the cost.

**Test.** `TestSlowHandshakeCountsForADistantClient`.
