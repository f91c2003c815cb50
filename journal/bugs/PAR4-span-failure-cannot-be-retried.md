# PAR4: on a machine, some failures could never be retried

**Found.** By the parts tester. After too many parts, an invalid `skip_to` or a forbidden effect at a later stage of a span, 20 of 20 retries were skipped as `effect_committed`.

**Cause.** The dispatcher detects those errors, but the worker returned a stage's input only with its own errors.

**Fix.** The worker returns the [resume input](../span-resume-points.md) with every result that the dispatcher may reject.

**Test.** `TestMachinesAndSingleStageWorkersLogTheSame`.

**Cost.** A skip or a split at a later stage of a span sends that stage's input back as well. Failures that 2752578e has kept remain `effect_committed`.
