# KN9: under `fail_late`, a fault can drop the effects of stages that have run (open)

**Found.** A documented limit, left by [SD5's fix](SD5-postponed-request-drops-earlier-effects.md).

**Cause.** A transactional effect is data that commits with the next checkpoint or the outcome. If it is lost before that, its stage runs again, but `fail_late` forbids that after the deadline.
The outcome and the feed still agree: both omit the stage, and a retry runs it.

**Why no fix is complete.** A worker can crash after its handler has returned and before it has sent a byte. The effect then exists nowhere, and the handler must not run again. Nobody can tell that from a crash before the handler
returned, where omitting the stage is right. On a full disk, or at a limit of memory, the cell can only drop the effect or withhold the outcome, which the same option demands at the deadline.

**What would narrow it.** A checkpoint after each transactional stage covers the loss of a leader or a dispatcher, for a commit and a logged output per stage. SD5's first fix did that for postponed requests only,
and made an unreadable input permanent ([WD4](WD4-checkpoint-keeps-unreadable-input.md)). A record with the effects alone avoids that, but must be replaced when the stage runs again, so that executions do not mix. It was not built.

**Expected failure.** `TestExpiryAfterAFailoverKeepsTheEffectsOfAPostponedRequest`, which shows the part that such a record would fix.
