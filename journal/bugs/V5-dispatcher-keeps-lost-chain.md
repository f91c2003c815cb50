# V5: after a recovery, a running dispatcher ignored changes

**Found by.** The tester of open leads (`leads/dispatcher_keeps_lost_chain`).

**Symptom.** Late requests failed as `deadline_exceeded` after `fail_late` had been turned off.

**Cause.** A dispatcher took only a chain above the highest version that it had seen.

**Fix.** It follows the newest of the cells' current chains. It keeps the stage and stream IDs that the recovery has lost, since its queues may use them.

**Cost and limits.** A dispatcher still needs a restart if a lost stage ID is given to another stage.

**Test.** `TestHostFollowsAChainWhoseVersionHasFallen`.
