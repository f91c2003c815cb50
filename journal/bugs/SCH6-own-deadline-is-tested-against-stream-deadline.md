# SCH6: a tight deadline of its own was tested against the stream's

**Found.** By the scheduling tester. 71% of a reserved burst with `deadline_ms=1000` on a stream of 60 s was late.

**Cause.** The guaranteed wait was the stream's deadline.

**Fix.** That of [SCH5](SCH5-reserved-burst-ignores-route-time.md).

**Tests.** `TestReservedBurstIsTestedAgainstItsOwnDeadline`.

**Cost.** The same.
