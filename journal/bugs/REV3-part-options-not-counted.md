# REV3: the budgets omit the options that each part copies

**Found by.** The design review.

**Symptom.** With 2 KB of options, the state of 10,000 parts was about as large as all that the byte budget counted.

**Cause.** A part's accept was estimated as its parent's minus `PayloadBytes`, which includes the options.

**Fix.** The estimate is the size of the message from which the accepts are built. In memory it counts twice, for the leader and its ledger.

**Cost.** Fewer parts fit.

**Tests.** `TestCostOfPartsCoversTheirAccepts`. Each step of the seeded tests compares the counters with the encoded state.
