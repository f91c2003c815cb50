# DF4: a feed reader stopped at a growing gap

- **Found by** the tester of the fix of [OD4](OD4-feed-ignores-lowered-retention.md).
- **Symptom:** The documented `ReadRange` loop ended with `OUT_OF_RANGE`.
- **Cause:** The reader skipped a gap of expired outcomes only from its start, and the gap kept growing.
- **Fix:** That change was undone. In [its successor](../feed-expiry.md), `ReadRange` yields an `ExpiredError`, and continues with the records that the same call returned.
- **Test:** `TestOutcomeExpiresBeforeEarlierOnesAfterTheRetentionIsLowered`.
