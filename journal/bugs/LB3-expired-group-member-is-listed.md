# LB3: `deadline_exceeded` in a group listed a stage that never ran

- **Found by:** a tester of the earlier fixes (`storage/expired_group_member_is_listed`).
- **Symptom:** The outcome gave the group's second stage a batch size, although `fail_late` had kept the request from it.
- **Cause:** 0f97fdd encoded the expiry as a result of that member, which counts the member as entered.
- **Fix:** The worker leaves the count alone. The dispatcher lists the member without a batch size, as it does outside a group.
- **Cost:** None.
- **Test:** `TestExpiredItemEntersNoFurtherMember`, `TestMemberThatAnExpiredItemDidNotEnterHasNoBatchSize`.
