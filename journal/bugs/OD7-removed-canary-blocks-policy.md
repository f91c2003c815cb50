# OD7: a removed stage's canary blocked a change of `policy`

**Found by** the tester of the operator's tools. `config apply` answered "stages[1].canary: needs the policy deadline" to a file without a canary.

**Cause.** `MergeStages` kept the canary of a removed stage.

**Fix.** It drops that canary if the file's policy allows none. Dropping it at the removal was rejected: the canary's workers would run unselected requests while the stage drains.

**Cost.** That does happen if the policy changes before the stage has drained.

**Test.** `TestRemovedStageKeepsItsCanaryUntilThePolicyChanges`.
