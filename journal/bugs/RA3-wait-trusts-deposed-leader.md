# RA3: config apply --wait could end on a deposed leader's status

**Found by.** A review of the code. It did not show with separate processes, in 8 removals of a stage with 4 leader crashes.

**Symptom.** With a scripted status, the wait ended although requests still needed the removed stage.

**Cause.** In a deposed leader's chain the stage is not removed, so nothing seemed to drain.

**Fix.** The wait ignores a status whose chain version is older than the change.

**Cost and limits.** One more read of the chain.

**Test.** `TestDeposedLeaderDoesNotEndTheWaitForADrain`.
