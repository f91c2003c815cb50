# HC7: an `at_most_once` stage started after a `fail_late` deadline

- **Found by:** the core tester (`fail_late_ignored_after_intent`).
- **Symptom:** At 1 s per sync, 19 of 27 runs started up to 2 s after their deadline.
- **Cause:** The deadline was checked before the intent was requested, and the fix of N4 had lengthened the wait for it.
- **Fix:** The host checks it again before it sends the batch. It revokes the intent of an expired item, and then fails it.
- **Cost:** None.
- **Test:** `TestFailLateAppliesAfterASlowIntent`.
