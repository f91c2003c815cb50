# ZD4: another call's slow TLS handshake shortens a deadline

- **Found by** the history tester, also in 05b570c.
- **Symptom:** After a gateway's pause, Go's `net/http` gave new requests the connections that earlier calls had dialed. `fail_late` failed them after 3 s of 6 s.
- **Cause:** The ClientHello was the latest start of a request that follows its handshake at once. The bytes do not show which call began the handshake.
- **Failed attempt:** `fail_late` counted from the request's own arrival, except for libcurl or with `Vireo-Handshake-Ms`, and the gateway declined a submission
  whose handshake it had delayed by over 100 ms and 1% of the deadline. The tester of that fix found three faults, so it was undone:
  - VF2: without any fault, 251 of 600 reserved submissions were refused in bursts of 120 connections, whose handshakes delayed each other.
  - VF3: after a handshake that the network held, an `at_most_once` stage started 1.5 s after the deadline, and `completed_late` was false.
  - VF4: a pooling reverse proxy forwards both headers, so curl's requests still failed early.
- **Rejected:** The later start alone, which after a pause runs a request long after its deadline. Declining every slow handshake, which excludes distant clients.
- **Tests:** `TestFailLateCountsTheHandshake` for VF3. `clients/pooled_tls_connection_shortens_deadline.py` is an expected failure.

**Now.** Fixed by [two bounds of the start](../first-sent.md#two-bounds). `TestHandshakeCountsForLateFlagsAndSchedulingButNotForFailLate` and `TestOnlyTheLateFlagCountsFromTheEarliestStart` replace the script and the test.
