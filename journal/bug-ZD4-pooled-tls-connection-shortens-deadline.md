# ZD4: another call's slow TLS handshake shortens a deadline (open)

- **Found by** the history tester, also in 05b570c.
- **Symptom:** After a gateway's pause, Go's `net/http` gave new requests the connections that earlier calls had dialed. `fail_late` failed them after 3 s of 6 s.
- **Cause:** `takeArrival` gives the ClientHello as the latest start of a request that follows its handshake at once.
- **Untried:** `arrival{h.hello.earliest, first.latest}`. `fail_late` would then omit a request's own slow handshake, and start it after its deadline.
- **Test:** `clients/pooled_tls_connection_shortens_deadline.py`, an expected failure.
