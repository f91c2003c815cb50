# OG5: the advice after two lost additions failed

**Found by.** The operator tester of history IDs.

**Symptom.** The recovered cell said to run `vireo cell add` again. With the current cluster file, that answered `cells has 3 entries, expected the cluster's 1 and one new cell`.

**Fix.** The advice and the manual say to use a file that ends with the named cell, once for each lost addition. That keeps every key.

**Rejected.** Adding several cells in one command: a file with two new cells is more often a mistake, and a registration cannot be undone.

**Test.** `TestRecoveredCellRepeatsTwoLostAdditions`.
