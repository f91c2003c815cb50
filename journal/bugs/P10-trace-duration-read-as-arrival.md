# P10: `plan` reads a duration as the arrival time

**Found by** the deployment tester, with `deployment/trace_duration_is_read_as_arrival`: 41 replicas instead of 3.

**Cause.** `time_ms` matched the time column, and `event_time` did not count as a rival.

**Fix.** The words `time` and `at` make a column a rival of a relative time.

**Test.** `TestAmbiguousColumnsAndUnitsAreErrorsThatAFlagResolves`.
