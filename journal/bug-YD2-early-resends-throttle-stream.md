# YD2: resends with over half of their deadline left get a reserved stream refused (open)

**Found.** By the tester of UD3's fix: over half of the first attempts were refused at 68% of the capacity. 05b570c refuses none.

**Cause.** If the route needs over half of the deadline, such a resend ends late and counts toward the lateness limit.

**Fix.** None yet. Untried: comparing the time left with the route's predicted time, instead of half of the deadline.

**Test.** The expected failure `admission/resends_displace_first_attempts.py --reserved`.
