# CA1, CB5: the start time of a duplicate gave `late: false`

**Found.** By the clients testers. Both SDKs continued a duplicate with the start time of its answer, although another client had submitted the key
earlier.

**Cause.** An answer carried its own call's start time, which the next call took for that of the first attempt.

**Fix.** Once a request is accepted, its answer has a start time only if the call is known to have created it. Otherwise that is zero in Go and NaN in
Python. After `unknown` the time is needed for the resend; there the leader's clock flags the outcome (T1).

**Tests.** `TestDuplicateOfAnotherCallHasNoStartTime`, `test_start_time_of_another_calls_key_proves_nothing`.
