# DF3: replacing a running member over a slow link does not complete (open)

**Found by** the tester of [OD3's fix](OD3-transfer-fills-sender-disk.md). With three members, disks of 128 MiB that are 60% full, writes of 2.5 MiB/s and a link of 32 Mbit/s, the transfer was cancelled every 12 s.

**Cause.** The old member still runs, so the cell has a quorum without the sender's disk and refuses nothing. The sender cancels before that disk is full.

**Why the fix stays.** Without it the snapshot was installed, but the first sender exited and 71 of 390 requests were refused. No other fix was attempted.

**Workaround.** Stop the old member first. The cell then refuses some requests until the transfer ends.

**Test.** `storage/slow_snapshot_is_repeated.py --replace`, an expected failure.
