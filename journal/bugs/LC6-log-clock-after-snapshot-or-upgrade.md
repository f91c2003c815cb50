# LC6: a snapshot kept the clock anchor, and an upgraded member lacked the clock lags

**Found.** As a tester's lead. Both were reproduced in package tests only.

**Cause.** A member that led right after a snapshot continued the clock of the last term whose entries it had seen. A term inside the snapshot can have omitted an outage, so
outcomes would expire early by its length. And an older release drops `clock_lags`, so such a member, once upgraded and leading, extended the deadlines of earlier terms.

**Fix.** A gap in the committed indexes voids the anchor. A leader repeats the lags in the entry that it logs each second.

**Cost.** At most 32 lags, about 400 bytes, per second. A member that leads before it has applied such an entry still lacks them.

**Tests.** `TestSnapshotVoidsTheAnchorOfTheLogClock`, `TestLeaderRepeatsTheClockLagsForUpgradedMembers`.

The repeated lags and their test were **deleted** with wire version 4. The ledger still applies such entries.
