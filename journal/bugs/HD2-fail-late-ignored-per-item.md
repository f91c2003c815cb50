# HD2: per-item calls began after a `fail_late` deadline

**Found.** By the core tester: 13 to 21 of 40 calls began over 0.5 s late. It is the same bug as CD4.

**Cause.** `stage.PerItem` did not know the deadline.

**Fix.** Every batch carries it, and it is checked before each item. [CD4](CD4-fail-late-ignored-between-items.md) has the attempts and the cost.

**Test.** `TestItemThatExpiresBehindOthersDoesNotStart`.
