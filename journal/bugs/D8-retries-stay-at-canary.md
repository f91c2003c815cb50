# D8: retries stay at canary

Found by the dispatch tester. One slow document let a faulty canary use all attempts of other requests.

- **Cause.** Overdue stable workers counted as absent.
- **Fix.** A retry leaves the canary while any stable worker is connected.
- **Cost.** The retry waits for one.
- **Tests.** `TestRetryWaitsForStableWorkersThatAreOverdue`.
