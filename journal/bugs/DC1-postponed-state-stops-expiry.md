# DC1, DC8: a `STATE` that did not fit stopped the expiry (partly fixed)

**Found.** By the tester of HC1's fix. Another file left 12 MiB free beside a backlog of 25 MiB. 100 MiB of expired outcomes stayed on each disk, and the backlog never finished.
A later tester suspected that a member exits if space is taken while it writes `STATE`. A unit test shows that; the tester's probe did not.

**Cause.** Only a new `STATE` released the record files that the old one lists. The room for it was checked only before the write.

**Fix.** A persist always runs, and only its last step, the replacement of `STATE`, can be postponed. That write checks the space at each step, and gives up before the log runs out of it.
The node then creates an empty marker with the log clock, and deletes the expired record files. A start omits the files that the marker covers. This replaced two checks before the persist.

**Rejected.** Punching holes keeps the files for older builds, whose scan would then report damage. Trimming the feeds too would leave a gap in them after a forced recovery from the old `STATE`.

**Cost.** An older build cannot open a store that has a marker. The next `STATE` removes it.

**Open.** If expiry does not free enough for `STATE`, large outputs and `at_most_once` stages wait, and no member can send a snapshot (DC1). The old `STATE`, the feeds and the Raft log then keep bytes
that should be erased (DC8). No rule of the leader can fix that: a result as large as its payload adds as much to the log as it takes from the next `STATE`, and the log
can shrink only after that file. It needs a format that stores the unfinished requests in several files.

**Tests.** `TestExpiredOutcomesLeaveTheDiskWhileTheStateDoesNotFit`, `TestStateFileYieldsToOtherWrites`; `storage/postponed_state_stops_backlog.py` is an expected failure.

**Statistics on a full disk.** With 300 KiB free and 40 refused streams, all members exited after 39 s. The first guess was the per-second statistics, but a build that omitted them exited at the same time:
the log grows by 7 KiB/s, and ends a segment only at 1 MiB. The statistics added 200 bytes/s, which their limit of seven days bounds. That build was dropped, because it also blanked the dashboard and stopped the expiry of older statistics.
