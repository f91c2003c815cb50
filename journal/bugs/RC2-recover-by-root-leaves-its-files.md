# RC2: `vireo recover` as root left its files in the service user's data directory

**Found** as a lead of the tester of the operator's tools. With OC10's fix, the node could not even have read them.

**Cause.** New files belong to the caller.

**Fix.** Root continues as the log's owner. The first fix changed the owners afterwards, as for OC9, and caused PC1 and PC5.

**Cost.** None.

**Test.** `TestRecoverKeepsTheOwnerAndTheModesOfTheDataDirectory`.
