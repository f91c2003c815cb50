# NPB1: a request that has failed still counts as evidence of an outage (open)

**Found by.** A tester of the fixes to retries, whose lone declined part stayed `accepted`.

**Symptom.** With a deadline of 2 s, a document that the handler always declines ended as `attempts_exhausted` after 6 s. The next such document was still `accepted` after 25 s.
With one success in between, it ended after 7 s. Parts are not needed. It came with the fix of [KN12](KN12-outage-fails-overdue-requests.md): cc425922 has it, and 2752578e does not.

**Cause.** Only a finished batch removes entries from `suspectedOutage`. The failed request stays, so `IsDeclinedByOutage` counts two, and the second uses no attempt until a batch finishes, or `maxOutageTime` (10 minutes) after the first one's first decline.

**Proposed fix.** Delete the request's entry when `chargeDeclinedAttempt` fails it. In a trial, that one line made the test's assertion pass. A cancellation and `fail_late` need it too, but the leader ends a postponed request without its dispatcher.

**Test.** The expected failure `TestFailedRequestIsNoEvidenceOfAnOutage`.
