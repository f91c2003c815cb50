# PAR17: a request that an `at_most_once` handler only declined counted as started

**Found by.** The parts tester.

**Symptom.** The outcome said "the item was not started", and the retry needed `--repeat-at-most-once`.

**Cause.** The last attempt's intent stayed open, since a separate revocation would let another copy start before the outcome. The ledger takes an open intent for a start.

**Fix.** The failure says that the handler has not started, and the leader logs the revocation together with the outcome. That covers parts too.

**Test.** `TestRequestThatAnAtMostOnceStageHasOnlyDeclinedNeedsNoFlagForItsRetry`.

**Cost.** The field `Item.is_unstarted`. Failures that were kept before the fix still need the flag.
