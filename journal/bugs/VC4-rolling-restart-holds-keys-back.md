# VC4, OC2: each rolling restart of a recovered cell answered `unknown`

**Found.** By the testers of the fixes and of the operator's commands: 68 first attempts got 504 in 2.2 s. It also hit a cluster that 4fdd9d6 had restored, which left a gap without a `restore_id`.

**Cause.** The fix of [RB1](RB1-unlisted-cell-keys-run-twice.md) made every leader of such a cell wait until 5 s after its node's start, although the other members knew all that it waited for.

**Fix.** A member that has waited, or was told so, says that its list of added cells is complete when it dials a restarted one, within a second.

**Rejected.** Waiting only at the first start after `recover`, or not after a live predecessor. Both let keys run twice if a node leads before it hears of a fence that is still lost.

**Cost and limits.** One empty message per link, which older builds ignore and do not send. A restart of all members still waits 5 s. That includes the old restore, whose log equals a recovered one.

**Test.** `TestRestartedMemberOfARecoveredCellLearnsOfAddedCellsFromTheOthers`.
