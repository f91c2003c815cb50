# SDK2: a cut-off gateway served large results to a revoked token

**Found by** the tester of the clients and connectors. 45 s after the revocation, the token still got a whole result by its `result_url`, and over gRPC.

**Cause.** A download needs no leader. It checked the token against the gateway's last chain, and waited for a confirmation only while there was a leader.

**Fix.** A download begins only with a chain that a leader has confirmed since the call arrived, and each part needs a confirmation from within the commit timeout. That covers the answers to a key too. The overview still answers without a leader, because it is needed in an outage, and holds no request.

**Cost.** Without a leader in any cell, a download waits for 2 s and then fails as `unavailable`. On a link with a round trip above 300 ms it waits for one.

**Test.** `TestGatewayWithoutALeaderSendsNoResult`.
