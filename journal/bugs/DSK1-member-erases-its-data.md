# DSK1: a restarted member erased its own data, and one lost disk then stopped the cell

**Found by.** The disks tester, with outcomes on 55% of each disk.

**Symptom.** A follower was restarted after `--safe-to-stop`, and emptied its data directory. When the leader then lost its disk, the cell waited for `vireo recover`.

**Cause.** Without room for a snapshot beside its ledger, a member discarded its ledger, log and vote, which made it a second failed disk.

**Fix.** It discards only the ledger and its committed entries, in the running process; see [the design](../recovery.md#a-stale-member-with-no-room-for-a-snapshot). The erasure and the `exec` are gone.

**Cost.** New fields `State.needs_snapshot` and `RaftMessage.needs_snapshot`. Until its snapshot arrives, the member cannot be the survivor of `vireo recover`, which says so.

**Tests.** `TestCellSurvivesTheLossOfAnyOtherMemberDuringADiscard`, `TestMemberRejoinsAfterACrashAtAnyStepOfADiscard` and `TestRandomFaultsOnSmallDisks` in the simulation, and `TestStateIsDiscardedOnlyForAnEntryThatTheLogLacks`.
