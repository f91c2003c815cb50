# C10, C14: the documented nginx configuration gave 502

**Found.** By the clients tester, once HTTP and gRPC clients shared it, and once a wait lasted over 60 s.

**Cause.** One `upstream` pooled the connections of both protocols, and nginx counts a read timeout as a failure of the gateway.

**Fix.** One `upstream` per protocol, and read timeouts above the longest wait.

**Cost.** nginx no longer ends a call that a silent gateway holds; the client's timeout does.

**Tests.** `TestDocumentedNginxServesBothProtocolsAndLongWaits`, which runs the block from docs/api.md.
