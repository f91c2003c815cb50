# NAD2: a new leader forgot the backlog of requests with their own shorter deadline

- **Found by** the tester of the admission fixes. SCH9's fix exposed it.
- **Symptom:** After a failover, about 340 of 900 accepted requests with `deadline_ms=30000` on a stream of 1 h were late.
- **Cause:** The scheduler reported them in their stream's class. Only the gateways' estimate had them in their own, and a new leader lacks that.
- **Fix:** Work carries a submitted deadline that is below its stream's, and is reported under it. The leader keeps that class until the request is due.
- **Rejected:** Reporting the time left. A backlog that a failover has delayed would count in a far tighter class, and refuse the requests that overtake it.
- **Tests:** `TestDelayedRequestIsReportedUnderItsSubmittedDeadline`, `TestRecoveredBacklogWithAShorterDeadlineCountsInItsOwnClass`, `TestWorkCarriesOnlyADeadlineBelowThatOfItsStream`.
- **Cost:** One more field in `wire.Item`, and a search of the classes for each such request.
- **Side effect, not traced:** About 30 s after traffic with deadlines from 0.5 s to 24 h and three restarts of log nodes, an unreserved stream had 40 to 49 of 300 requests in bursts refused, against 16 to 26 before, in three runs each. Nearly all of the difference was in the first 10 s, and none was late. The fix stays, because late requests are the worse fault.
