# VD3: a resend whose connect waited for a partition ran its request again

**Found by** the tester of HD3's fix. With a retention below the attempt timeout, one `submit` of the Python SDK gave a key two results.

**Cause.** The SDK computed `elapsed_ms` before the connect. A gateway cannot see the SYNs that were lost.

**Fix.** Both clients, and the blocking upload, add the duration of the connect. The Go SDK, which the command line uses, already encodes a call once its stream is open.

**Rejected.** A fixed connect timeout, because a client does not know the retention.

**Regression.** A TLS handshake counted twice: [WD1](WD1-tls-resend-fails-before-deadline.md).

**Limit.** Other HTTP clients must do the same or limit their connect timeout, as docs/api.md says.

**Test.** `test_elapsed_time_of_a_resend_includes_its_connect`.

**Now.** [The first-sent time](../first-sent.md) covers the connect for every client. The Python SDK still adds it to `elapsed_ms`, for the deadline.
