# TC6: after a proxy's 502, a Python stage ran two batches at once

**Found.** By the tester of the stage fixes: a request got another's result.

**Cause.** The worker changed its ID after a transport error, but not after a status that reports the same loss.

**Fix.** The ID changes after every status from 502 on. [ST10](ST10-python-batches-overlap.md) has the attempts and the cost.

**Test.** `TestWorkerIDChangesAfterALostCall`.
