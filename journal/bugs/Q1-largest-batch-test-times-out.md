# Q1: `TestLargestBatchOfLongErrorsIsDelivered` failed on a busy machine

- **Found by:** a CI run with the race detector.
- **Symptom:** After 20 s, "use of closed network connection".
- **Cause:** The fixture closes each link 20 s after it opened, as a guard against hangs. The test moves a result of 50 MB and asserts
  nothing about time. With the race detector that takes 4 s of CPU time, of which a profile shows two thirds in the detector's own
  code and under a fifth in the worker. Three more such tests run beside it.
- **Fix:** For these four tests the guard is 4 minutes. Their batches keep the timeout of 20 s, so a slow worker still fails them.
- **Failed attempt:** Raising the package's one timeout, which also relaxed the batches' timeouts and every other test.
- **Cost:** None.
- **Test:** The same test.
