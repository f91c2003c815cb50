# HD3: an HTTP attempt that a partition delayed still ran its request again

**Found by** the core tester, in two variants that H4's fix missed. The client closed each connection, its last resend succeeded elsewhere, and after the
retention of 4 s its kernel retransmitted an earlier attempt. An `at_most_once` stage ran twice.

**Causes.** The gateway believed the `elapsed_ms` of a delayed resend. And it counted a new connection's idle time from the accept, although a partition
after the SYN delays that too.

**Fix.** A resend's age includes its connection's idle time beyond the quarter of the retention that first attempts may also spend unnoticed. If only that makes it
too old, it reads its key. An absent one gets `unknown` with `unavailable`, and the connection is closed, so that the next resend is accepted.

A plaintext connection is idle from its SYN. The kernel reports the handshake's duration as the round trip, unless it has repeated the SYN-ACK; then the
gateway assumes the longest handshake, 63 s. Over TLS, no request precedes the gateway's first answer.

**Rejected.** Asking whether a resend's client still waits, as for a first attempt: an earlier attempt can have run while it waits.
The first version let every resend only read after an idle quarter of the retention. That also stopped the tester's timely resend, with no gain in the bound.

**Cost.** One system call for each plaintext connection. One more resend if the retention is not far above the connection's idle time.

**Limit.** A connection from a SYN cookie has no record of its handshake.

**Tests.** `TestResendThatMayBeStaleOnlyReadsItsKey`, `TestIdleTimeOfANewConnectionCountsFromItsSYN`.
