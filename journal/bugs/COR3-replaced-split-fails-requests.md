# COR3: replacing a split stage fails the accepted requests

**Found by.** The core tester, as PAR3 the parts tester, and as OPS1 the operations tester.

**Symptom.** After a split stage was replaced or removed, or its join moved, the waiting requests failed with "no later stage of the request's route joins them".

**Cause.** An accept fixed the route, but the join was looked up in the present chain.

**Fix.** An accept lists the splits of its route, each with its join, `max_parts` and `on_part_failure`. The present chain applies only to a split that it lacks, and can only raise `max_parts`.
For an accept of an earlier release, a removed split takes the next join on the route.

**Cost.** About 12 bytes in the accept for each split, and the whole accept travels to the stages of such a route. An earlier release's request still fails if its join is removed before it splits.

**Tests.** `TestSplitRequestsKeepTheirPromisesAcrossStageChanges`, `TestAcceptWithoutSplitsIsJoinedAfterItsSplitWasReplaced`, `TestSplitRequestsOfTheLastReleaseFinish`. `TestRequestKeepsTheSplitOfItsAccept` replaces a test that required the failure.
