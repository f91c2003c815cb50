# S4: a backlog overran the disk reserve

**Found by.** The storage tester (`storage/backlog_overruns_disk_reserve`).

**Symptom.** With 2,300 accepted documents of 256 KiB on disks of 1 GiB, every member crash-looped on ENOSPC.

**Cause.** The reserve was a fixed share of the disk, while finishing a backlog writes it several more times.

**Fix.** The ledger counts the bytes of its unfinished requests, and reserves six times as many.

**Cost and limits.** `storage_full` comes earlier: by up to 6 GiB at the full byte budget. For results far larger than their payloads, see
[HB1](HB1-results-overrun-disk-reserve.md).

**Test.** `TestDiskIsFullWithoutRoomToFinishTheBacklog`.
