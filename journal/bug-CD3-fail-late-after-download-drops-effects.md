# CD3: `fail_late` after a download dropped earlier effects

- **Found by** the clients tester.
- **Symptom:** The deadline passed during the second stage's download, and the first stage's effect never reached its sink.
- **Cause:** The fix of UC5 postponed such an item. Its leader then failed it from the last checkpoint, which lacks the effects since.
- **Fix:** The dispatcher, which has them, fails every expired item that a worker returns without a result.
- **First attempt:** It did not revoke the intent first, so `at_most_once` requests ended as `effect_unknown`.
- **Cost:** None.
- **Limit:** A request that is postponed before its deadline, as in an outage of the store, returns to its checkpoint like a lost one. If it expires there, only the logged effects remain.
- **Tests:** `TestItemThatExpiresAtItsWorkerKeepsItsEarlierEffects`, `TestIntentOfAnExpiredItemIsRevokedBeforeItFails`.
