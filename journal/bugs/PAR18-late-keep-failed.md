# PAR18: `keep_failed` that is set while parts are open does not apply

**Found by.** The parts tester, and as OPS8 the operations tester.

**Symptom.** The retry was skipped as `effect_committed` on a route without effects.

**Cause.** Without `keep_failed` a failed part got no resume point, which stands for a committed effect.

**Fix.** It always gets one, as a whole request has its last checkpoint.

**Cost.** A failed part logs the input of its checkpoint again.

**Tests.** `TestKeepFailedCoversAPartThatFailedBeforeItWasSet`.
