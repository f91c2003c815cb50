# FOL11: `--safe-to-stop zone:NAME` approved the loss of a quorum

**Found by.** The tester of the follow-ups.

**Symptom.** With a worker that had a member's name in another zone, 9 to 12 of 60 checks approved a zone whose stop ended the quorum.

**Cause.** `listZones` keyed all callers by name alone. A worker or a dispatcher could also give a gateway its zone, and mislead the choice of a spare.

**Fix.** Zones are looked up by name and by the role in the caller's certificate.

**Test.** `TestZoneOfAQuorumIsUnsafeDespiteAWorkerWithAMembersName` and `TestNodeOfAnotherRoleLendsNoZoneToAMemberOrAGateway` replace the script, which passes.

**Cost.** None.
