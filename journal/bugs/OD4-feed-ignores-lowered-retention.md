# OD4: an outcome feed ignores a lowered retention

**Found by** the tester of the operator's tools. After a change from 24 h to 5 s, a later request was `not_found`, but its result stayed in the ledger's files, and a new sink delivered it. 05b570c does the same.

**Cause.** A feed is one range of offsets, so a record leaves only after all earlier ones. `feedState.extend` gives it the expiry of its predecessor if that is later. The delay ends one old retention after the change.

**Attempt, undone.** Commit 5d90745 turned such records into a gap of the feed once they had expired and every sink had passed them. The script passed, but the bytes stayed on disk.
A reader without a sink that lagged by more than the new retention then skipped outcomes without an error, because the released SDK skips every gap. A silent omission is worse than a late expiry.

**Other options**, judged from the code:

- Shorten the earlier records' expiry. That deletes outcomes before their promised retention ends (OUT1), which is worse than a late erasure.
- Delete from the middle of the feed. Readers know a gap only as the loss from a restore, and a member of 05b570c that gets such a store in a snapshot reports it as corrupt and stops. It needs a feature level, a new state format and a change to every reader.
- Blank the expired records in place. A sink that registers later would deliver wrong outcomes, and members of different builds would answer differently.
- Refuse to lower the retention of a stream with a feed. That breaks a documented operation, and keeps the outcomes even longer.

**Fix.** The second: see [expiry inside a feed](../feed-expiry.md). Outcomes from before disk format 3 still expire in order.

**Tests.** `TestOutcomeExpiresBeforeEarlierOnesAfterTheRetentionIsLowered`, `TestEarlyExpiredOutcomesLeaveTheDiskAndTheBackups`, and the ledger's twin.
