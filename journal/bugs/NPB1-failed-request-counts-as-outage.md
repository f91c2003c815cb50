# NPB1: a request that has failed still counts as evidence of an outage

**Found by.** A tester of the fixes to retries, whose lone declined part stayed `accepted`.

**Symptom.** With a deadline of 2 s, a document that the handler always declines ended as `attempts_exhausted` after 6 s. The next such document was still `accepted` after 25 s.
With one success in between, it ended after 7 s. Parts are not needed. It came with the fix of [KN12](KN12-outage-fails-overdue-requests.md): cc425922 has it, and 2752578e does not.

**Cause.** Only a finished batch removed entries from `suspectedOutage`. The failed request stayed, so `IsDeclinedByOutage` counted two, and the second used no attempt until a batch finished, or `maxOutageTime` (10 minutes) after the first one's first decline.

**Fix.** `chargeDeclinedAttempt` deletes the entry of the request that it fails. That cannot end a suspected outage, since no listed request uses an attempt during one. Three such documents in a row now end after 5 to 7 s each.

**Test.** `TestFailedRequestIsNoEvidenceOfAnOutage`. `TestOverdueRequestsThatAreAllDeclinedUseNoAttemptUntilAnotherSucceeds` now has an outage after a lone failure too.

**Cost.** If the requests of an outage are so rare that each fails before the next is declined, all of them fail, as in 2752578e, instead of only the first. The dispatcher cannot tell them from bad documents.
The parts of a request share one entry, so the first one that fails deletes it for the others too.

**The same elsewhere.** [NPB5](NPB5-ended-request-counts-as-outage.md).
