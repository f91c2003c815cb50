# FOL4: a payload became a reference to an object, and stopped every backup

**Found.** By the tester of other reports' leads. A request got another one's result. A kept failure whose reference named no object failed 3 of 3 backups.

**Cause.** That of [COR1](COR1-span-retry-decodes-content.md). The backup ignored that the name was invalid, and tried to write a file under it.

**Fix.** COR1's prevents new references. For those already logged, a backup and a restore omit a reference that no store would read, and list one as lost if the gateway finds no such object.
An input's reference no longer replaces that of a payload or result with the same name, which a forged size would have made count as lost.

**Tests.** `TestReferenceThatNamesNoObjectDoesNotStopABackup`, `TestInputNeverReplacesTheReferenceOfAResult`. On data whose backup failed under 2752578e, the fixed build's succeeded.

**Cost.** None. A logged reference to an existing object of the same stream cannot be told from a real one, so a retry of that failure still reads it.
