# TC1: a stage started 7 s after a `fail_late` deadline, after a download

**Found.** By the tester of the stage fixes.

**Cause.** The first fix of CC4 removed the limit on a download, and nothing checked the deadline afterwards.

**Fix.** That fix was reverted, and the worker checks the deadline after a download. [CC4](CC4-slow-download-in-doubt.md) has the attempts and the cost.

**Test.** `TestFailLateItemDoesNotStartAfterADownloadThatOutlastsTheTimeout`.
