# WD1: `fail_late` failed a resend over TLS before its deadline

**Found by** the tester of the fix of VD3, which caused it. With a gateway paused for 3 s, a resend of the Python SDK ended as `deadline_exceeded` after 3.7 s of 5 s.

**Cause.** The SDK added the whole connect to `elapsed_ms`, and the gateway dates a request from its ClientHello, so the handshake counted twice.

**Fix.** The SDK adds only the time before the handshake. The SSL context records its start, because aiohttp has no hook between the two steps.

**Limit.** Neither side counted the time for which a proxy holds the ClientHello: [UD2](UD2-held-handshake-resend-runs-again.md).

**Test.** `test_elapsed_time_of_a_resend_excludes_its_tls_handshake`.

**Now.** `fail_late` no longer counts the handshake, so the SDK adds the whole connect again. Test: `test_elapsed_time_of_a_resend_includes_its_tls_handshake_once`.
