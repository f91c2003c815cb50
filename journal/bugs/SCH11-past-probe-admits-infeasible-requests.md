# SCH11: one probe that was on time switched off `deadline_infeasible` without a time limit

**Found.** By the scheduling tester. 30 s after such a probe, 20 of 20 documents of 4 s were accepted with a deadline of 1 s.

**Cause.** Only the next probe's outcome cleared the flag.

**Fix.** It ends 1 s and a deadline after the last probe that was on time. Each gateway then admits its next probe at once, so a sparse stream with a pessimistic model is still served.

**Tests.** `TestOnTimeProbeExemptsNoLaterBurstOfInfeasibleRequests`.

**Cost.** One more probe for each gateway and cell when the flag ends. While it lasts, it still exempts requests of any size.
