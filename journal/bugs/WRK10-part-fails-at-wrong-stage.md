# WRK10: a part that failed in a span was attributed to an earlier stage

**Found.** By the workers tester. The failure could not be retried, or a later stage's error used the attempt of the first.

**Cause.** The two `MemberInput`s of [WRK1](WRK1-large-span-result-loses-effects.md). The dispatcher took the first.

**Fix.** The stage of a [resume point](../span-resume-points.md) is the last one that the item entered. An input above the part's inline limit goes to the object store, as between two workers.

**Test.** `TestMachinesAndSingleStageWorkersLogTheSame`, in which half of the requests have a part's inline limit, and the first stage has one attempt.

**Cost.** One write to the store for each such part that fails or skips in a span.
