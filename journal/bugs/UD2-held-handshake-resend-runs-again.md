# UD2: a resend whose TLS handshake a proxy held ran again

- **Found by** the tester of [WD1](WD1-tls-resend-fails-before-deadline.md)'s fix, with a delay of 4 s and a retention of 2 s.
- **Cause:** The Python SDK counted up to its ClientHello, and the gateway from its arrival.
- **Fix:** The SDK sends the handshake's duration as `Vireo-Handshake-Ms`, as any client can. The gateway adds it to the connection's idle time, which decides
  the age but not the deadline. The Go SDK sends only on a connected stream.
- **Rejected:** Counting it in `elapsed_ms`, which was WD1. Reconnecting after a slow handshake, which never ends on a slow link.
- **Cost:** A new header. Older gateways ignore it, and keep the bug.
- **Tests:** `TestAgeOfAResendIncludesItsClientsHandshake`, `test_elapsed_time_of_a_resend_excludes_its_tls_handshake`.

**Now.** [The first-sent time](../first-sent.md) replaces the header. Test: `TestHeldAttemptsOnlyReadTheirKeys`.
