# SD2: a request in its last retry is sent again later than promised

- **Found by** a review of the promises after the fix of K9.
- **Symptom:** It runs again 1.3 s after its dispatcher falls silent. The promise was about 0.1 s after the loss is noticed, which takes 150 ms. A closed link meets that.
- **Cause:** The fix of K9 waits 1 s for that dispatcher.
- **Why it stayed:** At 0.25 s, a paused dispatcher and one without power look the same. A copy at that time is a run beyond `max_attempts` in the first case, which is K9, and no copy is this bug in
  the second. No rule satisfies both. A delay is the smaller harm than a further run of a handler, so the fix of K9 stays.
- **Rejected:** Holding the copy at the standby, which only moves the wait. Failing the request at 0.25 s, which charges a pause as an attempt.
- **Fixed after all:** The wait is removed, and the script measured 0.23 s. The delay broke a promise, while a further run of a stage without `at_most_once` breaks none.
- **Test:** `TestRequestInItsLastRetryIsResentAsPromptlyAsAnyOther`.
