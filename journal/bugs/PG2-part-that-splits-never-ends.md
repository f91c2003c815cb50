# PG2: a part that returns parts never ends

**Found by.** The independent check of [split and join](../parts.md).

**Symptom.** A live change moved the split and the join to two stages between the former ones. A request that was already split then stayed unfinished.

**Cause.** The dispatcher allowed the part's list, since its route had both stages. The leader dropped it, as if the two had different versions of the chain, and sent the part again.

**Fix.** The dispatcher fails the part with `stage_error`.

**Test.** `TestPartCannotSplitAfterTheSplitHasMovedBetweenItsStages`.
