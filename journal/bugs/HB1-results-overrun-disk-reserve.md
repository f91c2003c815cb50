# HB1: a backlog with large results overran the disk reserve

**Found.** By the core tester. With payloads of 100 bytes and results of 250 KB, finishing the backlog filled the disks, and the members crash-looped.

**Cause.** The fix of S4 reserved a multiple of the bytes that the unfinished requests had in the log. Nothing counted their results, or stopped them once the reserve was gone.

**Fix.** The ledger keeps each stream's mean output, and reserves three times as much for each unfinished request. A stream without a result counts with the largest one.
If the backlog still does not fit in the last of the disk, dispatchers drop the cell's requests unstarted, and the leader sends them again when there is room.

**Failed attempts.** A last reserve of a sixteenth of the disk: on 1 GiB, one member still ran out, with 8,000 requests whose results were unexpectedly large.
With a fifth, none did in three runs. Reserving the largest result for every request would refuse long backlogs of small ones on any disk.

**Cost and limits.** `storage_full` comes earlier. Paused requests wait for expiry or a larger disk, and repeat the stages since their last checkpoint.
Dispatchers of an older build ignore the pause.

**Tests.** `TestDiskIsFullWithoutRoomForTheResultsOfTheBacklog`, `TestDiskIsExhaustedEarlierIfTheBacklogIsKnownNotToFit`, `TestHostStartsNoRequestOfACellWhoseDiskIsExhausted`,
`TestLeaderSendsRequestsAgainOnceTheDiskHasRoom`.

The pause and its tests were later replaced; see [HC1](HC1-outputs-overrun-disk.md).
