# RC4: an abandoned recovery stops the old members' sweeps

**Found** as a lead of the tester of the operator's tools.

**Cause.** That is N2's marker at work. Old members cannot tell a recovered node that was discarded from one that they cannot reach, and a marker that expired would lose
the objects of a recovered cell that was down for that long. So only the operator can decide.

**Change.** The leader's warning and the manual now say to delete the marker. Sweeps then resume without a restart.

**Test.** The last step of `TestLogFromBeforeAForcedRecoveryRemovesNoObject`. `operator/abandoned_recovery_stops_object_removal` is the expected failure.

## Resolution

[History IDs](../history-ids.md) do not help: members that were given up and members that the operator has returned to have the same topology. This is now an exact limit, and deleting the marker a step of the procedure.
