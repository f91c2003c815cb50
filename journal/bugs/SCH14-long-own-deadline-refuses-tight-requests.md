# SCH14: a bulk call with a deadline of an hour refused other streams' tight requests

**Found.** By the scheduling tester. After one call of 1,000, another stream of 1 s was refused for 15 s.

**Cause.** The gateway booked the call in the class of 1 s, before the leader had added one.

**Fix.** That of [SCH9](SCH9-intermediate-deadline-counts-as-min-deadline.md).

**Tests.** `TestBulkCallWithItsOwnDeadlineIsBookedInItsOwnClass`.

**Cost.** The same.
