# USR19: `--since` in the future selected nothing, and succeeded

**Found by** the tester who followed the user documents, with `--since 23:00` after midnight.

**Cause.** A local time means today, and nothing compared it with the present.

**Fix.** `vireo requests` rejects a `--since` in the future, and an `--until` before it.

**Tests.** `TestFailureIntervalThatCannotMatchIsRejected`.

**Cost.** None.

**Rejected.** Taking the time as yesterday's: a wrong time zone would then retry a whole day's failures.
