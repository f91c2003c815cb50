# SCH2: the lateness limit stayed at 2 requests/s after its cause

**Found.** By the scheduling tester. A stream with documents of mixed costs got 2 to 5 of 25 requests/s for 75 s after a slow network had recovered.

**Cause.** A trial of one cheap document set the best spare time, and every usual document then looked like a queue.

**Fix.** Trials are compared without the time that their requests spent in batches.

**Tests.** `TestLatenessLimitEndsForDocumentsOfMixedCosts`.

**Cost.** A run time that grows with the rate no longer slows the limit's rise before requests are late.
