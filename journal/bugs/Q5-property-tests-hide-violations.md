# Q5: the property tests hid known violations

**Found by** the review of the tests.

**Cause.** Seed 55 lost its `monotonic` check when it failed (ec38434, da4b356), and `TestPropertiesOnManyWorkloads`, which fails, was skipped by default.

**Fix.** Both run in CI as expected failures, so a property that begins to hold is reported too: `free` and `monotonic` on seed 55, and four properties on seeds 7024 and 7046.
Seed 39 must meet all five properties. Seed 55 must meet the other three, and admission may cost it at most two replicas.

**What remains.** The violations are not fixed (K11, K12, AB6). `free` held on seed 55 at 05b570c, so that one is a regression.

**Tests.** `TestPropertiesOnThreeWorkloads`, `TestCostOfAdmissionIsBoundedForSpikesThatBarelyFit`, `TestPropertiesOnManyWorkloads`.

**Lost again, and restored.** 02f6ed90 replaced the expected failures by recorded losses, but seed 55 is in no record, so nothing measured its `free` and `monotonic`.
Its test now fails if their losses, 0.105 and 0.033, grow by the margin of the records. The other violations are rows of `testdata/tuning.csv` and expected failures of K11 and K12.
