# NPB5: a request that its leader has ended still counts as evidence of an outage (open)

**Found by** the developer of the fix of [NPB1](NPB1-failed-request-counts-as-outage.md), of which this is the remainder.

**Symptom.** A declined document of a `fail_late` stream ended as `deadline_exceeded`. The next one, of a stream without `fail_late` and with a deadline of 2 s, was still `accepted` after 25 s. By reading, a cancellation does the same.

**Cause.** The leader ends a postponed request without its dispatcher, so its entry stays in `suspectedOutage`.

**Not tried.** Expiring the entry of a request that does not return. In a real outage, that could leave a healthy request as the only entry, and so use up its attempts.

**Test.** The expected failure `TestRequestThatItsLeaderHasEndedIsNoEvidenceOfAnOutage`.
