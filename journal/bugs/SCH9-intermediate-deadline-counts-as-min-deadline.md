# SCH9: a deadline slightly below the stream's counted as its `min_deadline`

**Found.** By the scheduling tester. With limits of 1 and 60 s, 900 of 1,000 requests with 50 s were refused.

**Cause.** A deadline was rounded down to the next class, and only the leader added classes, above the stream's deadline.

**Fix.** A gateway inserts the missing class into its copy of the tables (`backlog_classes.go`), and the leader adopts it from the next Demand.

**Tests.** `TestBulkCallWithItsOwnDeadlineIsBookedInItsOwnClass`, `TestClassBetweenTheLimitsOfAStreamLastsAsLongAsItsRequests`.

**Cost.** The tables grow by one class for each factor of 1.25 in use. Until the leader answers, a new class's limit is interpolated.
