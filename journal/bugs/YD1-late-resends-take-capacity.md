# YD1: in an overload, late resends took the whole capacity

**Found.** By the tester of UD3's fix, with one of two gateways frozen. Of a capacity of 20/s, 0 to 10/s were on time, where 05b570c had 8 to 17/s.

**Cause.** Since [K15](K15-resend-stays-unknown.md), a resend may join twice the backlog, and since the fixes of HD1 and UD3 its lateness tightens no limit. Resends near the capacity therefore kept the backlog above the limit of every first attempt.

**Fix.** That priority has a budget at each gateway (`resend_budget.go`): two deadlines of the pool's work, refilled by a quarter of the work of admitted first attempts. The tester's script has 351 of 500 first attempts refused instead of 495, and 336 with 05b570c.
K15's script still passes. It failed once with a budget of one deadline, on a core that three clusters shared.

**Rejected.** No priority for a delayed resend: a resend that backs off is soon delayed, so K15 would return.

**Cost.** Resends beyond the budget have the odds of a first attempt, as in 05b570c, and stay `unknown` for longer.

**The same mistake elsewhere.** Resends may also overdraw the payload window by 8 MiB. That is unchanged, and was not tested under a lasting flood of large resends.

**Test.** `TestResendsLeaveCapacityForFirstAttempts`.
