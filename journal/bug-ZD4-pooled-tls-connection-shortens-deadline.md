# ZD4: another call's slow TLS handshake shortened a deadline

- **Found by** the history tester, also in 05b570c.
- **Symptom:** After a gateway's pause, Go's `net/http` gave new requests the connections that earlier calls had dialed. `fail_late` failed them after 3 s of 6 s.
- **Cause:** The ClientHello was the latest start of a request that follows its handshake at once. The bytes do not show which call began the handshake.
- **Fix:** `fail_late` counts from the request's own arrival, unless the handshake is known to be its own: with `Vireo-Handshake-Ms`, or from libcurl.
  Admission, scheduling and `late` still count from the ClientHello. If the gateway delayed the handshake by more than 100 ms and 1% of the deadline,
  either start could be far off, so it declines the submission as `unavailable`.
- **Rejected:** The later start alone, which after a pause runs a request long after its deadline. Declining every slow handshake, which excludes distant clients.
- **Cost:** Those refusals: the tester's case gets 7 or 8 of 8 instead of early failures. For other clients, `fail_late` omits the handshake's time in the network, like that of the TCP connect.
- **Tests:** `TestFailLateCountsOnlyTheHandshakeOfItsOwnCall`, `TestSubmissionWithAnUncertainStartIsDeclined`.
