# PAR11: a dispatcher that did not hear the leader ignored a hold for 2 s

**Found by.** The parts tester.

**Symptom.** Up to 36 batches started after `stage hold` had returned.

**Cause.** The call returned at the commit, but a dispatcher keeps its chain until its lease ends.

**Fix.** Hosts report their chain version. The call returns once each host of each cell has it, or can no longer have a lease.

**Tests.** `TestChainIsInEffectOnceEachHostHasItOrHasLostItsLease`.

**Cost.** A hold takes a probe longer, or 2.4 s if a host is cut off, or has just left, or the leader is new.
