# NOT1: after a failed raise of `log.cells`, no upgrade could succeed

**Found by** the operator tester, who rolled the upgrade back and deleted the unused claims.

**Cause.** The Secrets' topology listed the prepared cell for ever. A lower count was refused, and the same count got no new permits.

**Fix.** A lower count removes cells from the topology if no active cell has registered them, and none may have lost an addition in a recovery. A later raise then issues permits again.
It keeps the cell's first log entry, because some of the earlier volumes may remain. The job `cells` of the failed upgrade is suspended first, so that it cannot register the cell meanwhile.

**Cost.** None. A registered cell still cannot be abandoned, but its pods now stay, since the rollback is refused.

**Test.** `TestOnlyAnUnregisteredCellCanBeAbandoned`, `TestJobOfAnEarlierRevisionIsStoppedFirst`.
