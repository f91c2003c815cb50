# OD4: an outcome feed ignored a lowered retention (partly fixed)

**Found by** the tester of the operator's tools. After a change from 24 h to 5 s, a later request was `not_found`, but its result stayed in the ledger's files, and a new sink delivered it. 05b570c does the same.

**Cause.** A feed is one range of offsets, so a record left only after all earlier ones. The delay ends one old retention after the change.

**Fix.** The feed keeps the expiry of such records in `early_expiries`. Once they have expired and every sink has acknowledged them, they become a gap with `is_expired`, which released readers already skip.
`ReadRange` skips it only from its start: a reader inside it has fallen behind the retention, and gets `OUT_OF_RANGE` as it does before the start of the feed.
No feature level is needed. The stored records and the feed's bounds are the same in every build, and an older leader only keeps serving the expired records.

**Rejected.** Shortening the earlier records' expiry deletes outcomes before their promised retention ends. Blank records would be delivered as wrong outcomes. Refusing the change breaks a documented operation.

**Cost.** Two new fields. A reader without a sink that lags by more than the new retention misses outcomes that it used to get, and with an older SDK, or at the gap's first offset, without an error.

**Open.** The bytes stay on disk until the earlier records expire. An older build that applies the log over a store without them would report it as corrupt,
so deleting them needs a feature level, with which lowering a retention would rule out a rollback.

**Tests.** `TestOutcomeLeavesItsFeedAfterALoweredRetention`, `TestOutcomeIsReadableUntilItIsExpiredAndAcknowledged`, `TestNewSinkSkipsOutcomesThatExpiredAfterALoweredRetention`,
`TestReadRangeSkipsAnExpiredGapOnlyFromItsStart`. `operator/feed_ignores_lowered_retention.py` is an expected failure for the bytes.
