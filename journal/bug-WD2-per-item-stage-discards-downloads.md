# WD2: a per-item stage declines a batch whose downloads take half of the timeout

- **Found by** the tester of the fix of [TD3](bug-TD3-half-timeout-discards-downloads.md).
- **Symptom:** With downloads of 5.5 s and a timeout of 10 s, 8 of 9 `at_most_once` requests missed their deadline. They succeeded before CD6's fix.
- **Cause:** `stage.PerItem` starts no item after half of the timeout, so the downloads are repeated in smaller batches.
- **No change:** Promise STG7 requires that, and docs/stages.md states it. A timeout of more than twice the downloads avoids it.
- **Test:** `TestAtMostOnceBatchIsDeclinedIfItsDownloadsTakeHalfOfTheTimeout`.
