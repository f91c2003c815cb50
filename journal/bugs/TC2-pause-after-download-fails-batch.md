# TC2: a pause of 2 s during a long download failed an `at_most_once` request

**Found.** By the tester of the stage fixes. The handler then started all the same.

**Cause.** The first fix of CC4 stopped the worker's timeout during a download, but the dispatcher's extension left only 1.5 s.

**Fix.** That fix was reverted, so a download counts toward the timeout on both sides again. [CC4](CC4-slow-download-in-doubt.md) has the attempts and the cost.

**Test.** `TestDownloadThatExceedsTheTimeoutIsNoDoubtAtAnAtMostOnceStage` covers the timeout; the pause has no test of its own.
