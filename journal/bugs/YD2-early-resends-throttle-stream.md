# YD2: resends with over half of their deadline left got a reserved stream refused (open)

**Found.** By the tester of UD3's fix: over half of the first attempts were refused at 68% of the capacity. 05b570c refuses none.

**Cause.** If the route needs over half of the deadline, such a resend ends late even on an idle fleet, and it counted toward the lateness limit.

**Failed attempt.** Admission judges a resend against its whole deadline, from the time at which the gateway sent it. Scheduling and the late flag keep the true deadline.
The tester's script has 0 of 280 first attempts refused instead of 224. One run on a core that three clusters shared had 134 of 136 refused.

**Rejected.** Comparing the time left with the route's predicted time would miss a resend that is late by an ordinary wait. Exempting every resend would leave a client that marks all of its calls without a limit.

**Undone.** A tester found a regression. It hid lateness from the correction too, so in an overload of early resends a quarter of the accepted ones were late (SF7). A needless refusal is the lesser fault.

**Tests.** The expected failure `admission/resends_displace_first_attempts.py --reserved`, and `TestEarlyResendsThatEndLateLimitTheirStream` for the regression.
