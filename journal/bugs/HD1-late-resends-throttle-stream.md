# HD1: late resends kept an idle cluster refusing a reserved stream

Found by the core tester, as a regression of the fix of K10. After a gateway's pause of 8 s, one request per 2 s was admitted for 28 s, until the SDK gave up its resends.

- **Cause.** A resend is accepted after its deadline by design, but it was a sample of the lateness trials. So every trial failed, the resends drained at the lowest rate, and they kept failing the trials.
- **Fix.** A request that had used over half of its deadline when the gateway sent it counts in no trial, correction or overload margin. That covers slow uploads and the gateway's own resends after a failover too. The leader reads it from fields that every release sends.
- **The same mistake elsewhere.** A probe that failed quickly counted as on time, and then admitted every infeasible request. It must now succeed.
- **Rejected.** Judging by the time left at the leader would also omit the requests that a leader short of CPU reads late, which is what K10 has to see.
- **Cost.** A stream whose requests are all delayed that much had no lateness limit, so [AE2](AE2-slow-uploads-escape-lateness-limit.md) narrowed the exemption.
- **Tests.** `TestLateResendsLimitNoStream`, `TestProbeThatFailsEarlyDoesNotShowThatTheDeadlineIsFeasible`.
