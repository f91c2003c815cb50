# OD3: a snapshot for a member filled its sender's disk (partly fixed)

**Found by** a developer, following the lead in [the second entry](OD3-stale-snapshot-prevents-start.md). With five members, disks of 128 MiB and a link of 4 Mbit/s to an emptied member, the leader exited with ENOSPC 6 s into the transfer.

**Cause.** As for [a backup](OD3-backup-keeps-deleted-files.md): the hard links keep the files that expire meanwhile. With three members the cell needs the leader's disk for a quorum, and refuses requests in time. With five it does not.

**Fix.** The sender cancels the transfer once less than the margin is free and the links keep more than the margin, and starts again a second later. Its exit ended the transfer too.
A leader of at most one other active voter never cancels. Counting a replaced `STATE` too [was undone](DF1-replaced-state-cancels-snapshot.md).

**Rejected.** Refusing requests until the transfer ends lets one member's slow link stop a cell that has a quorum with room.

**Cost.** A transfer that would have ended within the last margin of space is repeated.

**Open.** The member does not rejoin while the cell writes more during one transfer than the leader has free. Unlinking each file once it is sent would narrow that, but the next round compares those links, and the receiver keeps the same files.
With three members and a load above the link's rate, each transfer ends, but the log after it is gone by then, so another follows.

**Tests.** `TestTransferThatFillsTheDiskIsCancelledAndRepeated`. `storage/slow_snapshot_is_repeated.py` is an expected failure.
