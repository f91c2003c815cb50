# Q1: `TestLargestBatchOfLongErrorsIsDelivered` failed on a busy machine

- **Found by:** a CI run with the race detector.
- **Symptom:** After 20 s, "use of closed network connection".
- **Cause:** The fixture closed each link 20 s after it opened, as a guard against hangs. The test moves a result of 50 MB and asserts
  nothing about time.
- **Fix:** The guard is 4 minutes. The workload and the assertions are unchanged.
- **Cost:** None.
- **Test:** The same test.
