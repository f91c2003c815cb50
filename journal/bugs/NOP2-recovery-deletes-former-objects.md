# NOP2: a recovered cell deleted the objects of its former members

**Found by.** The tester of the operator's tools.

**Symptom.** After a return to the former members, 10 of 10 large results were `result_lost`, and 10 of 10 unfinished requests failed.

**Cause.** A recovery keeps the names of objects, and its sweep deleted all that the shorter log lacks.

**Fix.** The first sweep after a recovery writes an empty marker for each unreferenced object that predates it. Sweeps skip those for the longest `retention`, and at least 24 h. Objects that the log knows are not marked, so they expire as before.

**Test.** `TestRecoveredLogKeepsOnlyTheObjectsThatItLacksAtItsFirstSweep`, `TestFormerObjectIsRemovedADayAfterTheRecovery`, and `recovered_cell_deletes_former_objects.py`. The mock of `TestRecoveredLogRemovesObjectsWithoutPermissionToWrite` now dates its object after the recovery, since an older one must stay.

**Cost and limits.** Objects that were garbage at the first sweep stay that long too. A return still loses those that both logs knew and that have expired in the recovered cell. The store's clock must not be ahead by more than the time from the outage to the recovery.

**Rejected.** Sparing all older objects would break the erasure times. A list in one object would need a permission to read, which log nodes need not have.
