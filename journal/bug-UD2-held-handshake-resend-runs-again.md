# UD2: a resend whose TLS handshake a proxy holds runs again (open)

**Found.** By the tester of WD1's fix, with a delay of 4 s and a retention of 2 s.

**Cause.** The Python SDK counts up to its ClientHello, and the gateway from its arrival.

**Fix.** None yet. Counting the whole handshake in the SDK was the earlier state, and failed requests before their deadline at any retention. Untried: the SDK reconnects after a slow handshake, or sends the age apart from the deadline's elapsed time. [WD1](bug-WD1-tls-resend-fails-before-deadline.md) has the attempts and the cost.

**Test.** The expected failure `lateness/held_handshake_resend_runs_again.py`.
