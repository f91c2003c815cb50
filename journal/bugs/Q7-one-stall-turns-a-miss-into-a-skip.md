# Q7: one stall of the load generator turned any miss into a skip

**Found.** By reading `TestPlannedChangesCostNoRequest`.

**Cause.** It compared the lag of the whole run with a limit. One stall of 100 ms excused every refusal and failure, however far from it.

**Fix.** A stall of over 100 ms excuses only the requests within 1 s of it. So does a lag above 5 ms, if over 1% of the run's requests had one.
The others must meet 99% and have no failure, on any machine. A run that needs the excuse is a skip, not a pass.

**Failed attempt.** The first fix let any single lag above 5 ms excuse the requests around it, which skipped runs that 05b570c failed.

**What remains.** A machine that lags all the time skips the 99% check, since its refusals are correct. Late requests, unexplained failures and long refusals still fail there.

**Test.** `TestLagExplainsOnlyTheMissesAroundIt`.
