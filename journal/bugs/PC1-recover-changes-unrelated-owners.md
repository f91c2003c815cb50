# PC1: `vireo recover` changed the owners of unrelated files

**Found by** the tester of the recovery fixes: as root, a dry run with a wrong `--data-dir` gave root's files to other users.

**Cause.** RC2's fix changed owners below that directory, also after a failure.

**Fix.** The command changes no owner. Root continues as the owner of `raft/`, before it opens a file. Refusing root would break scripts that work with 05b570c.

**Cost.** That user must be able to reach the directory. The error names the user.

**Test.** `TestRecoverKeepsTheOwnerAndTheModesOfTheDataDirectory`, as root.
