# H1, D1: a restart of a cell failed `fail_late` requests before their deadline

**Found.** By the history and dispatch testers. After all log nodes restarted, 20 of 20 requests with a deadline of 1 h ended as `deadline_exceeded` within 2 s
(`history/fail_late_before_deadline_after_restart`).

**Cause.** After an outage of unknown length, the leader moved each due time to the present, to force `completed_late`. The same time decides `fail_late`.

**Fix.** The due time stays on the log clock, which is a lower bound of the elapsed time. A separate flag forces `completed_late`.

**Cost.** A request whose deadline did pass during the outage runs, and is flagged as late, since nothing proves that it passed.

**Test.** `TestRestartFailsNoRequestBeforeItsDeadline`.
