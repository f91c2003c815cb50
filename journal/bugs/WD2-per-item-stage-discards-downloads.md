# WD2: a per-item stage declines a batch whose downloads take half of the timeout

- **Found by** the tester of the fix of [TD3](TD3-half-timeout-discards-downloads.md).
- **Symptom:** With downloads of 5.5 s and a timeout of 10 s, 8 of 9 `at_most_once` requests missed their deadline. They succeeded before CD6's fix.
  The fix of [ZD2](ZD2-python-item-starts-after-slow-download.md) extended it to Python's `per_item`: with downloads of 2.2 s and a timeout of 4 s, another tester saw 7 of 9 requests end late, after about 30 s instead of 5 s.
- **Cause:** `stage.PerItem` starts no item after half of the timeout, so the downloads are repeated in smaller batches.
- **Wrong guess:** It was first closed as a documented cost of promise STG7. But accepted requests end late, which breaks B2 and B5.
- **Not fixed:** Starting those items anyway brings back [CD6](CD6-item-starts-at-end-of-timeout.md), which leaves effects in doubt. A timeout of more than twice the downloads avoids it.
- **Tests:** `storage/per_item_stage_repeats_downloads.py`, an expected failure. `TestAtMostOnceBatchIsDeclinedIfItsDownloadsTakeHalfOfTheTimeout` covers the rule.

Fixed together with [CD6](CD6-item-starts-at-end-of-timeout.md#fixed-the-handlers-timeout-begins-after-the-downloads).
