# CB6: the largest `elapsed_ms` gave `late: false`

**Found.** By a clients tester.

**Cause.** That value means an unknown start, and the HTTP handler still counted the call as timed.

**Fix.** HTTP and gRPC share one verdict, `getMinDueTime`.

**Tests.** `TestLargestElapsedTimeIsLate`.
