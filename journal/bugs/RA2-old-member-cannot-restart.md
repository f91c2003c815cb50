# RA2: a member could not restart during its replacement

**Found by.** A review of the code, and then reproduced with separate processes.

**Symptom.** After the documented edit of `topology.json`, it exited with "lists no log node named", which left the cell one failure from an outage.

**Cause.** A node took its cell and address only from the topology.

**Fix.** A node that the topology lacks takes them from its log, as long as that lists it as a member.

**Cost and limits.** None.

**Test.** `TestMemberRestartsAfterTheTopologyHasListedItsReplacement`.
