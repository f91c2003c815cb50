# PAR12: the retry of one crafted document stopped the cell for good

**Found.** By the parts tester: 44 panics in 20 s, and more after a restart of the cluster.

**Cause and fix.** Those of [COR1](COR1-span-retry-decodes-content.md), here after an attempt in doubt. The record is committed, so validating new ones was not enough: `startParts` validates the list too, also in a recovery.

**Test.** `TestMalformedPartListInTheLogFailsOnlyItsRequest`, for a recovery and for a retry.

**Cost.** None beyond COR1's.
