# RC2: `vireo recover` as root left its files in the service user's data directory

**Found** as a lead of the tester of the operator's tools. With OC10's fix, the node could not even have read them.

**Cause.** New files belong to the caller.

**Fix.** As for OC9, the command gives them to the owner of their directory, also if it fails.

**Cost.** None.

**Test.** `TestRecoverKeepsTheOwnerAndTheModesOfTheDataDirectory`.
