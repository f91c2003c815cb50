# NPB5: a request that its leader has ended counted as evidence of an outage

**Found by** the developer of the fix of [NPB1](NPB1-failed-request-counts-as-outage.md), of which this is the remainder.

**Symptom.** A declined document of a `fail_late` stream ended as `deadline_exceeded`. The next one, of a stream without `fail_late` and with a deadline of 2 s, was still `accepted` after 25 s. By reading, a cancellation does the same.

**Cause.** The leader ends a postponed request without its dispatcher, so its entry stays in `suspectedOutage`.

**Fix.** The other entries count only if another request was declined in the last 15 s, or is queued or running at the stage. A leader sends an unfinished one again within 10.3 s.

**Tests.** `TestRequestThatItsLeaderHasEndedIsNoEvidenceOfAnOutage`, and `TestOutageLastsWhileAnotherRequestReturnsOrWaits` for a real outage.

**Cost.** The next document still ends up to 15 s later than it would alone. If all other requests of an outage stay away for longer, as while their cell has no leader, an overdue one uses attempts as a lone request does.
