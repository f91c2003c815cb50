# OD3: a snapshot's hard links filled the disk, and then prevented every start

**Found by** the tester of the operator's tools: a member exited with ENOSPC during a slow backup. That has [its own entry](OD3-backup-keeps-deleted-files.md), and the tester's script passes with its fix, with and without an outcome feed. Two leads came with it.

**A member could not start.** With a disk filled by a file in `raft/snapshots`, three of three starts crashed in Pebble.

**Cause.** The Raft log removes that directory, but opens after the ledger, which writes as it opens.

**Fix.** `ledger.Open` removes it before it writes. Doing so before that call was rejected: without the lock, a second process on the same directory would delete the snapshots of the running one.

**A snapshot for a member** keeps files too, but stopped no node in one run: three members, disks 80% used, a link of 16 Mbit/s, the first 60 s of the transfer. The cell refused most requests with `storage_full`, and a change of leader restarted the transfer once. With five members it [stopped the leader](OD3-transfer-fills-sender-disk.md).

**Cost.** None.

**Test.** `TestOpenRemovesStaleSnapshotsUnderItsLockAndBeforeItWrites`.
