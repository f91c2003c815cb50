# NVH3: the full stop from the released chart gave a backlog empty payloads

**Found by** the tester of the chart's fixes. The new values removed `ignores_payload`, and 54 of 60 requests succeeded with the result of an empty payload.

**Cause.** The released Secret has no `stages.pb`, so `checkRecordedStages` compared with nothing.

**Open.**

**Test.** `TestStoppedClusterOfAnEarlierReleaseKeepsIgnoresPayload`.
