# OB7: a failed restore leaves documents in the store

**Found by** the tester of the operator's tools: 14 to 17 of 20 stayed under a prefix that no cluster sweeps.

**Cause.** The copy had no cleanup.

**Fix.** A failed or interrupted copy deletes what it wrote, and names the prefix if it cannot. A killed command still leaves its copies.

**Test.** `TestFailedRestoreLeavesNoObjectInTheStore`. Its first version passed without the fix, because the damaged object was among the first to be copied.
