# TD4: an item started at 6.9 s of a timeout of 10 s (the rest is open as CD6)

**Found.** By the tester of CD6's fix. The item ended as `effect_unknown`.

**Cause.** `stage.PerItem` halved the time that the downloads had left.

**Fix.** In an `at_most_once` batch of several items, it counts the downloads. [CD6](CD6-item-starts-at-end-of-timeout.md) has the attempts and the cost.

**Test.** `TestDownloadsCountTowardTheFirstHalfOfTheTimeout`.
