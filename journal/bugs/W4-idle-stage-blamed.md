# W4: an idle stage is blamed for refusals

**Found by** the dashboard tester, in a browser: once, 24 s after that stage's overload had ended.

**Cause.** The blame followed desired replicas, which keep their peak for 30 s.

**Fix.** A stage with under half the utilization of its route's busiest is not blamed.

**Test.** `TestIdleStageIsNotBlamedForRefusals`.
