# DSH7: a held backlog showed progress for 30 s

**Found by.** The dashboard tester.

**Symptom.** The rate decayed, and the finish receded, while nothing ran.

**Cause.** Only a pause suppressed the estimate, and nothing the rate.

**Fix.** A pause, or a hold on the stream's route, ends the estimate at once, and the rate one service time after the last outcome.

**Tests.** `TestHeldBacklogHasNoRateAndNoEstimate`.
