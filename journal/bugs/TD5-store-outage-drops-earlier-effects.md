# TD5: a store outage past a `fail_late` deadline dropped earlier effects

**Found.** By the tester of CD3's fix: 3 to 6 of 6 effects never reached the sink.

**Cause.** A dispatcher dropped a postponed item with its uncommitted effects.

**Fix.** It reports such an item as a checkpoint. [SD5](SD5-postponed-request-drops-earlier-effects.md) has the attempts and the cost.

**Test.** `TestPostponedFailLateItemCheckpointsItsEffects`.
