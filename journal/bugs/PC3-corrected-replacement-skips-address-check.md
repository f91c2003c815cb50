# PC3: a voter was recorded at an address without a node

**Found by** the tester of the recovery fixes: after an unfinished `member replace X Y ADDRESS`, `member replace X X ADDRESS` succeeded with nothing running there.

**Cause.** The check skipped every member's address, also that of the pending replacement.

**Fix.** That address is checked if the member keeps its name.

**Cost.** None.

**Test.** `TestUnfinishedReplacementIsCancelled`.
