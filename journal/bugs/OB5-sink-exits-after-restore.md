# OB5: the PostgreSQL sink exits after the first restore of several cells

**Found by** the tester of the operator's tools: 8 of 15 starts with four cells ended with `relation already exists`.

**Cause.** A regression of O18's fix. Each cell looked for the table of skipped ranges, and again under an advisory lock. That lock does not refresh the session's catalog cache, so the second answer was stale.

**Fix.** The statement under the lock has `IF NOT EXISTS`.

**Test.** `TestCellsSkipTheirFirstGapsConcurrently`.
