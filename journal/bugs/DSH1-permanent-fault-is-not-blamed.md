# DSH1: the fault table blamed "no fault" for a permanent loss

**Found by.** The dashboard tester.

**Symptom.** Two workers that were killed for good cost 2,151 misses, and their row had 18. A harmless fault got the misses of a load event.

**Cause.** The scope of a fault that is never undone ended after five quiet seconds. The report ignored the workload's events.

**Fix.** A permanent fault of workers or of a zone covers the rest of the run. A column counts a fault's misses that were sent during an event. Against a run without it, the script's fault adds 2,707 misses, and its row has 2,720.

**Tests.** `TestMissCountsForEachFaultThatCanHaveCausedIt`, `TestFaultTableNamesParametersAndTheMissesDuringEvents`.

**Cost.** Such a fault also gets later misses that it has not caused. Only a second run without the fault can tell them apart.
