# Q2: the set-up of the upgrade tests was refused under load

**Found.** `TestBackupOfThePreviousReleaseIsRestoredWhole` failed once under load. A pause of 3 s after each step of `leaveUnfinished` repeats it every time.

**Cause.** The test was wrong. It hangs every worker of a stage and goes on submitting, but a stage without a usable worker for 1 s is `unavailable`. That happens in two ways:
the stage has a cost profile, after 32 batches, so a hung worker is noticed within milliseconds; or the stage moves to another dispatcher, which a busy worker cannot join.

**Fix.** The workers of a stage restart with a new version, which has no profile, before it is blocked. If the earlier release still refuses as `unavailable` for 5 s, the set-up
starts again with a new cluster. Nothing that the test checks has changed.

**Wrong guess.** A fixed limit of about 10 s on a hanging batch.

**Test.** With those pauses the test failed for both releases, and now passes.
