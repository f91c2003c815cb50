# WRK1: a split request succeeded without some of its transactional effects

**Found.** By the workers tester: 945 of 1,000 effects, without any fault.

**Cause.** A part could get two `MemberInput`s. When the result exceeded 48 MiB, the executor cleared the item's effects and removed only one. The dispatcher continued the item from the other.

**Fix.** An item has [one resume point](../span-resume-points.md). One that does not fit returns to the span's first stage without anything that the span produced, and uses no attempt.

**Test.** `TestOversizedResultOfPartsFitsAFrameAndSeparatesNoItemFromItsEffects`. `TestGroupWithLargeEffectsIsDelivered` now expects such items as unstarted instead of in doubt.

**Cost.** Their stages run again, as before.
