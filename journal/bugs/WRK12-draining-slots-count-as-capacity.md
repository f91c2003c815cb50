# WRK12, COR12: the idle slots of a draining worker counted as capacity

- **Found by** the workers tester and the core tester.
- **Symptom:** While one long batch finished, admission accepted too much, the stage got too few slots of the machines, and a partition got no other worker.
- **Cause:** A drain left the slots linked and available at every host.
- **Fix:** A host counts no slot of a worker that has announced its drain, which a worker also does on a later link.
- **Test:** `TestSlotsOfADrainingWorkerAreNoCapacity`.
- **Cost:** None measured. A worker that drains because of a timeout announces nothing, and its idle slots still count.
