# NLA8: a restore at the location of an earlier drill continued the drill's import

**Found by.** The tester of the later fixes.

**Symptom.** The command submitted none of 20 documents, and succeeded. It is the rest of NIM1.

**Cause.** Any two restores at one location counted as one cluster.

**Fix.** The command refuses, and names both ways on: `resume`, or the deletion of the state.

**Tests.** `TestImportOfOneRestoreIsRefusedInAnother`.

**Rejected.** A new import would repeat every document if the second restore is of a backup of the first. The IDs do not tell.
