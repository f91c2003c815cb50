# TC4: a request with a failed attempt waited 5 s after the loss of its dispatcher

**Found.** By the tester of the stage fixes: it ended as `deadline_exceeded` at 4 s, where 05b570c succeeded after 0.8 s.

**Cause.** The second fix of K9 made every such request wait for a silent host.

**Fix.** Only a request in its last retry waits, and more briefly. [K9](K9-drain-adds-a-run.md) has the attempts and the cost.

**Test.** `TestRequestWithAFailedAttemptOutlastsAStallOfAHost`.
