# PUB9: a blocked Node.js event loop extended the deadline

**Found by** the tester of the public interfaces. With a deadline of 2 s and `fail_late`, the handler started 6 s after the call.

**Cause.** `Vireo-Elapsed-Ms` was computed before the connection was open. Python's clients left the connect out too.

**Fix.** It is computed when the connection is open. A gateway counts a TLS handshake itself, so up to 100 ms of one are left out, which is the gateway's own tolerance for a start time. Go states its send time.

**Cost.** The part of a TLS handshake above 100 ms shortens the stages' time twice.

**Test.** "a blocked event loop counts toward the deadline, and not as the gateway's silence", `test_first_attempt_states_the_time_that_it_was_blocked_in_its_connect`.
