# NFE1: a webhook sink looped at the outcomes that an earlier release had deleted

**Found by.** The tester of the fixes to feeds.

**Symptom.** On data that SDK9b had damaged, a new sink posted the same 4 outcomes 1,831 times in 10 s, and no later one.

**Cause.** The sink skipped only the expired ranges of the feed's status. Those lack the deleted ones, which only a read finds.

**Fix.** The sink asks `ReadRange` for the range at an offset that it cannot read, as other readers do.

**Tests.** `TestOutcomeExpiresBeforeEarlierOnesAfterTheRetentionIsLowered`, whose proxy now hides the status's ranges.
