# RB1: the keys of a cell that the survivor had never heard of still ran twice

**Found by.** The tester of the recovery fixes (`recover_accepts_keys_of_unlisted_cell`).

**Symptom.** After a recovery with the old `topology.json`, 34 of 34 keys of the added cell ran again.

**Cause.** A leader repeated its list of added cells only when that grew, so the added cell's hosts never learned of its activation, and told the
recovered node nothing. The test of K1 restarted every node, which hid that. The node also served before those hosts had dialed it again.

**Fix.** An activation is announced too. A recovered cell's leader holds back each key that any added cell could own, for 5 s after its node's start.

**Cost and limits.** Up to 5 s more of an outage after a full restart of a cell that was recovered. A cell that neither the log nor the topology
mentions is still missed while none of its nodes can connect, or if they run an earlier release.

**Test.** `TestDispatchersHearOfTheActivationOfACell`, `TestRecoveredCellWaitsForAddedCellsToConnect`.
