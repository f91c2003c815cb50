# VC3: a quoted key on an idle connection was admitted twice

**Found.** By the tester of the lateness fixes: 11 of 16 requests were `rate_limited` at a third of `max_rate`.

**Cause.** Two fixes had each added a function that admits a call before its start: one before the lookup of a quoted key, and one
before the check that the client of an idle connection still waits. The second ignored the decision of the first.

**Fix.** One function, `admitAhead`, decides once. Both callers give it the expected wait for the client.

**Cost.** None.

**Tests.** `TestFirstAttemptThatMayBeStaleKeepsAnEarlierAdmission`.
