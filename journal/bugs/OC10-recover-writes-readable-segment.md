# OC10: `vireo recover` wrote a log segment with mode 0644

**Found by** the tester of the operator's tools.

**Cause.** Two commands set the umask, each for itself.

**Fix.** It is set once, for every command that deploys or operates a cluster. Reports, and the programs that `vireo up` starts, keep the user's mask.

**Cost.** None.

**Test.** `TestRecoverKeepsTheOwnerAndTheModesOfTheDataDirectory`.
