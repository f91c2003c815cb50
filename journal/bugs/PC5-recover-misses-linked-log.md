# PC5: a node with a linked log could not start after a recovery by root

**Found by** the tester of the recovery fixes: `permission denied` for the new segment if `raft/` was a symbolic link.

**Cause.** RC2's change of owners followed no link.

**Fix.** That of PC1: the log's owner writes the segment.

**Test.** `TestRecoverKeepsTheOwnerAndTheModesOfTheDataDirectory`, as root.
