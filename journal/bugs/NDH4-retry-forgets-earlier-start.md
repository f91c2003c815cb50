# NDH4: a retry forgot that an earlier generation had started an `at_most_once` stage

**Found by.** The tester of the fixes to holds, retries and store access, as a lead.

**Symptom.** A retry with `--repeat-at-most-once` was only declined. The next retry then repeated the first generation's effect without the flag.

**Cause.** `at_most_once_started` described one generation. Until [PAR17's fix](PAR17-declined-request-counts-as-started.md) a declined attempt hid that, but one that expired before the stage did not.

**Fix.** A retry's accept records the flag of its failure. Its own failure inherits it, unless it has passed the stage. After a restore, it does so while any `at_most_once` stage remains.

**Test.** `TestDeclinedRetryKeepsTheStartOfAnEarlierGeneration`.

**Cost and limits.** The field `RetryOrigin.at_most_once_started`, which retries from before the fix lack. Inside a split the flag stays while any `at_most_once` stage remains.
