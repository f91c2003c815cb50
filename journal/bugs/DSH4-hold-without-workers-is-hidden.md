# DSH4: a hold disappeared while its stage had no worker

**Found by.** The dashboard tester.

**Symptom.** The page showed only that the stage had no worker.

**Cause.** The alert for a hold required workers, and the table had no mark.

**Fix.** One alert names both, and the stage's row has a mark.

**Tests.** "held and overdue backlog" of `TestDashboardInABrowser`.
