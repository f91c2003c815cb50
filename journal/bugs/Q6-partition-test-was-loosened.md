# Q6: `TestHostWithoutWorkers` was loosened after seeds failed

**Found by** the review of the tests (e6b975b, ecfcc1e).

**Cause.** The test went on waiting while any worker was busy, and exempted every request with an intent or a cancellation.

**Fix.** Every request must end within 2 s of the partition again. One with an intent or a cancellation is exempt only while it is in a batch that the isolated host has sent
without an answer, because that batch may be running. The stall of 5 s is [K24](K24-forwarded-outputs-wait-for-link-timeout.md), which is fixed.

**Tests.** `TestHostWithoutWorkers`, `TestHostWithoutTheWorkersOfTheFirstStage`.
