# NOT1: after a failed raise of `log.cells`, no upgrade could succeed (partly fixed)

**Found by** the operator tester, who rolled the upgrade back and deleted the unused claims.

**Cause.** The Secrets' topology listed the prepared cell for ever. A lower count was refused, and the same count got no new permits.

**Fix.** A lower count removes cells from the topology if no active cell has registered them, and none may have lost an addition in a recovery. A later raise reuses the cell's volumes. The job `cells` of the failed upgrade is suspended first, so that it cannot register the cell meanwhile.

**Cost.** None. A registered cell still cannot be abandoned, but its pods now stay, since the rollback is refused.

**Test.** `TestOnlyAnUnregisteredCellCanBeAbandoned`, `TestJobOfAnEarlierRevisionIsStoppedFirst`.

**Still open.** If those were deleted, the raise needs a manual step. New permits for every raise [lost requests](NVH7-added-cell-begins-a-second-history.md), and were undone. The job could issue them once it has seen that no claim of the cell exists, which needs the right to list claims. `TestAbandonedCellWithoutClaimsCanBeAddedAgain` is the expected failure.
