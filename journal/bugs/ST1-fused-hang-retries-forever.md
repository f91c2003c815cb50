# ST1: a hanging document in a group was retried without limit

- **Found by:** the stages tester (`stages/fused_hang_retries_without_limit`).
- **Symptom:** Twelve requests had no outcome after 90 s, and the document always ran with attempt 1.
- **Cause:** When a later member started no item, the worker returned the whole batch as never started, which erased the first member's
  result in doubt.
- **Fix:** Only that member's items are unstarted. The batch is returned whole only if no item has another status.
- **Cost:** None.
- **Test:** `TestTimeoutOrServiceErrorAffectsOnlyItsOwnItem/later_member_is_down`.
