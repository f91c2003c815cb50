# CD4, HD2: a per-item stage ignored `fail_late`

- **Found by** the clients tester and the core tester.
- **Symptom:** Behind a slow item or batch, calls began up to 6 s after the deadline.
- **Cause:** A worker checked the deadline only between members and after a download, and otherwise did not know it.
- **Fix:** Every batch carries it. The worker checks it before the handler, and `stage.PerItem` and Python's `per_item` before each item.
- **Cost:** The field `Item.ExpiresAt`, and the key `expires_in_ms` for such items. A service with a loop of its own must check that key itself.
- **Tests:** `TestItemThatExpiresBehindOthersDoesNotStart`, `test_per_item_skips_an_item_that_has_expired`. The item of `TestExpiredItemEntersNoFurtherMember` had 1 ms, so it could now expire before
  the first member. It has 3 s, for which that member waits.
