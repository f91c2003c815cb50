# TC5: slow downloads stopped a reserved stream's small requests

**Found.** By the tester of the stage fixes: 140 of 140 were refused.

**Cause.** The first fix of CC4 let a download hold its worker for as long as it progressed.

**Fix.** That fix was reverted. [CC4](CC4-slow-download-in-doubt.md) has the attempts and the cost.

**Test.** `TestDownloadHoldsSmallItemsForAtMostTheTimeout`.
