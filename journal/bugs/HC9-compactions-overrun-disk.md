# HC9: compactions of the feeds overran the disk reserve

**Found.** By the core tester. Eight streams with outcome feeds filled disks of 2 GiB, without a backlog or a fault, and two members crash-looped.

**Cause.** Tables with several outcome feeds, or with a range deletion, overlap. Pebble rewrote up to 205 MB at once on a disk of 1 GiB, and nothing reserved or limited that.

**Fix.** A compaction's writes fail once the disk has only the room for the next `STATE`, the memtables and a third of the margin. Pebble deletes the outputs and retries; the ledger carries on.
Tables and memtables take at most 1/256 of the disk, so that compactions usually fit. Merges of index files had the same fault, and now wait while they would take over half of the free space.

**Failed attempts.** With smaller tables but memtables of 32 MiB, one member of three still filled a disk of 512 MiB; with smaller memtables too, 28 MiB stayed free.
A table for each feed was not tried: 40 feeds would leave about 700,000 small files a day.

**Cost.** Disks below 16 GiB have more and smaller tables. While a compaction waits, expired effects stay in the files. No format changes.

**Tests.** `TestCompactionWaitsForDiskSpace`, `TestMergeWaitsForDiskSpace`.
