# YD1: in an overload, late resends take the whole capacity (open)

**Found.** By the tester of UD3's fix, with one of two gateways frozen. Of a capacity of 20/s, 0 to 10/s were on time, where 05b570c had 8 to 17/s.

**Cause.** A resend may join twice the backlog, and since the fixes of HD1 and UD3 its lateness tightens no limit.

**Fix.** None yet. Those fixes stay, since their bugs refused reserved traffic on an idle cluster. Untried: no doubled backlog for a delayed resend.

**Test.** The expected failure `admission/resends_displace_first_attempts.py`.
