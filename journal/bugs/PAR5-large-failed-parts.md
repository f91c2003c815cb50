# PAR5: a split request with over 16 MiB of failed parts can never be retried

**Found by.** The parts tester.

**Symptom.** 100 parts failed on inputs of 200 kB, and the retry was skipped as `effect_committed` on a route without effects.

**Cause.** The inputs made the list too large to keep, although the parts could start from their payloads.

**Fix.** Beyond 4 MiB of such inputs, a part resumes at its last checkpoint, unless that would repeat an effect.

**Cost.** Such a part runs earlier stages again. A failure is still not retried if over 16 MiB of inputs follow effects or precede external stages, without an object store.

**Tests.** `TestPartsWithLargeInputsResumeAtTheirCheckpoints`.
