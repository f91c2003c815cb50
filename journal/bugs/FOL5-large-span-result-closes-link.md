# FOL5: one stream's rejected pages closed a machine's link

**Found.** By the tester of other reports' leads. A result of 104 MB closed the link, and other streams' `at_most_once` requests ended as `effect_unknown`.

**Cause.** The size limit counted only the first `MemberInput` of an item.

**Fix.** An item has [one resume input](../span-resume-points.md), which counts. Two other ways to exceed a frame are closed: the worker's version in tens of thousands of error messages, and the timings of that many forwarded items.
The suspected 48 MiB of forwarded outputs cannot occur, since a result above 4 MiB is not forwarded.

**Tests.** `TestOversizedResultOfPartsFitsAFrameAndSeparatesNoItemFromItsEffects`, `TestItemsWithoutOutputsCountTowardTheLimitOfForwardedBytes`, `TestVersionsInErrorMessagesNeverExceedAFrame`.

**Cost.** The outputs of a batch of over about 10,000 items return through their dispatcher.
