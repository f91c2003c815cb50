# BKG5: on a short disk, one declined document stopped the backlog

**Found by.** The background tester.

**Symptom.** With under 1.25 times the reserve free, none of 300 documents ran behind one that the handler kept declining.

**Cause.** The limit of one started request counted the postponed ones. The limit for a cell that is short of memory did too.

**Fix.** Both leave them out, as the ordinary window does. The stream's own share of the byte budget still bounds them.

**Cost.** None.

**Test.** `TestPostponedRequestDoesNotStopABacklogOnAShortDisk`.
