# ZC2: a member exits when expiry begins on a full disk (open)

**Found by** the tester of the fix of DC4: with 70,000 results of 1,000 bytes on disks of 128 MiB, one member exited with ENOSPC in five of six runs. 05b570c refuses most of that import.

**Probable cause.** Small outputs may leave only 3.6 MiB free, which a flush and a new log segment exceed. This was not traced, and no fix has been tried.

**Test.** `storage/expiry_on_full_disk_stops_member.py`, an expected failure that may pass.
