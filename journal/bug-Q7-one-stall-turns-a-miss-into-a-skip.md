# Q7: one stall of the load generator turned any miss into a skip

**Found.** By reading `TestPlannedChangesCostNoRequest`.

**Cause.** It compared the lag of the whole run with a limit. One stall of 100 ms excused every refusal and failure, however far from it.

**Fix.** A lag above 5 ms excuses the requests within 1 s of it. The others must meet 99% and have no failure, on any machine. A run that needs the excuse is still
a skip, not a pass, and a machine that lags all the time excuses everything.

**Test.** `TestLagExplainsOnlyTheMissesAroundIt`.
