# ZD9: a request that fits is refused on an idle connection

**Found.** By the tester of the lateness fixes. With a stage of 110 ms, a deadline of 150 ms and a retention of 8 s, 9 of 10 requests were `deadline_infeasible`.

**Cause.** After a quarter of the retention without a request, the gateway waits for the client's TCP acknowledgement ([H4](H4-delayed-attempt-runs-again.md)).
Admission counts 40 ms for that, the usual delay of an acknowledgement.

**Why it is open.** No fix was attempted. Without the wait a request can run twice, and without the allowance it is accepted and late.

**Test.** `lateness/idle_connection_is_refused.py`, an expected failure.

**Now.** Fixed. [The first-sent time](../first-sent.md) replaces the wait. `TestIdleConnectionCostsARequestNoTime` replaces the script.
