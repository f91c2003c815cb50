# DSH2: releasing a hold raised a false outage

**Found by.** The dashboard tester.

**Symptom.** For 5 s after a release the page said "completes no batch", and the misses were blamed on the handler.

**Cause.** Past seconds were judged by the present hold.

**Fix.** Each second's record has `held`. A held second is no stall, and explains refusals.

**Tests.** `TestHungStageIsNotReportedAsAnOverload`, whose held case now sets that field and also covers the release.
