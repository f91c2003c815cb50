# BKG1: a crash while a backlog drained or was cancelled filled the disks

**Found by.** The background tester, on disks of 512 MiB with 160 MiB spare.

**Symptom.** After one kill of all log nodes, two or three ran out of space at each start.

**Cause.** Pebble is ahead of the state file. A start rolled the queues back, which wrote each started payload again, and the replay wrote it to a new undo record. No claim covered those copies.
The replay also wrote each effect, feed record and kept failure a second time.

**Fix.** Claiming the space would have halved the rate of a cancellation on a short disk. Instead the copies are gone (`ledger/replay.go`): a replay compares each entry's writes with Pebble, and skips those that it has.
The queues are rolled back only if the log continues differently, as after a restore: at the first entry whose undo record differs, or at a read before it.

A disk that the old build has filled holds tens of MiB of deleted undo records. A start without room to compact excises them first, for which about 100 KiB of free space suffice.
Compacting them hung for ever: Pebble prefers its own compactions to a manual one, and repeats them while the disk postpones them. A compaction that gets `ENOSPC` is now postponed too.

**Cost.** One lookup for each key that a replay would write.

**Tests.** `TestReplayWritesNoSecondCopy`, `TestOpenOnAFullDiskReclaimsDeletedUndoRecords` and `TestOtherEntriesRollBackTheQueueThatIsAhead`.
