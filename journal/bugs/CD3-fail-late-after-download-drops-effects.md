# CD3: `fail_late` after a download dropped earlier effects

- **Found by** the clients tester.
- **Symptom:** The deadline passed during the second stage's download, and the first stage's effect never reached its sink.
- **Cause:** The fix of UC5 postponed such an item. Its leader then failed it from the last checkpoint, which lacks the effects since.
- **Fix:** The dispatcher, which has them, fails every expired item that a worker returns without a result.
- **First attempt:** It did not revoke the intent first, so `at_most_once` requests ended as `effect_unknown`.
- **Cost:** None.
- **Follow-up:** [SD5](SD5-postponed-request-drops-earlier-effects.md) covers a request that is postponed before its deadline.
- **Tests:** `TestItemThatExpiresAtItsWorkerKeepsItsEarlierEffects`, `TestIntentOfAnExpiredItemIsRevokedBeforeItFails`.
