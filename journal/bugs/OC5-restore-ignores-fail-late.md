# OC5: a restore ignored `fail_late`

**Found by** the tester of the operator's tools: a stage with an effect ran 5 s after the deadline.

**Cause.** A restored member had no `ledger/CLOCK` (HB4), so the time since the backup did not count.

**Fix.** `vireo backup` records its machine's monotonic clock and boot ID after each cell's copy. The restore makes the file from that and the backup's log clock,
less the 2 s by which a term can have set that back. A leader on that machine counts the whole time, and so does one that a member on that machine has reached (HB4).
Any other counts the time since the first member's start.

**On other machines** the time counts by [synchronized wall clocks](../fail-late.md#an-outage-with-a-reboot-of-every-member). Without those, and for backups of earlier releases, it is a limit. Only wall clocks span a restore, and if one is wrong, the
manifest's `started_at` would fail requests before their deadlines. 05b570c failed every such request, which was H1.
No fix is possible there: a restore an hour after the backup, and one 10 s after it on a machine whose clock is an hour ahead, read the same files and clocks.
A request with a minute left must fail in the first and must not in the second.

**Cost.** The manifest has the field `copied_at`, which earlier releases ignore.

**Test.** `TestDeadlineThatPassesBeforeARestoreFailsTheRequest`.
