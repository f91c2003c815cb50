# NAD2: a new leader forgot the backlog of requests with their own shorter deadline

- **Found by** the tester of the admission fixes. SCH9's fix exposed it.
- **Symptom:** After a failover, about 340 of 900 accepted requests with `deadline_ms=30000` on a stream of 1 h were late.
- **Cause:** The scheduler reported them in their stream's class. Only the gateways' estimate had them in their own, and a new leader lacks that.
- **Fix:** Work carries a submitted deadline that is below its stream's, and is reported under it. The leader keeps that class until the request is due.
- **Rejected:** Reporting the time left. A backlog that a failover has delayed would count in a far tighter class, and refuse the requests that overtake it.
- **Tests:** `TestDelayedRequestIsReportedUnderItsSubmittedDeadline`, `TestRecoveredBacklogWithAShorterDeadlineCountsInItsOwnClass`, `TestWorkCarriesOnlyADeadlineBelowThatOfItsStream`.
- **Cost:** One more field in `wire.Item`, and a search of the classes for each such request.
