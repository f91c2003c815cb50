# HB4: an outage extended the deadlines of `fail_late` requests

**Found.** By the core tester. After a restart of the cell, or a loss of the quorum and two leader changes, an `at_most_once` stage started up to 4.9 s after the deadline.

**Cause.** Due times are on the log clock, which omits outages for the sake of retention. Only the first leader after a rewind knew of it, and nobody measured a restart.
Dispatchers also read the due times that they held against the rewound clock.

**Fix.** A leader logs a lower bound of how far its clock is behind that of each earlier term, and adds it to that term's requests. Dispatchers get the first term's clock.
Each member saves its estimate against the machine's monotonic clock and boot ID, so the bound covers a restart.

The previous term's estimate also shows when all entries of the last term arrived late, as at a follower that was paused during the election. The unfinished requests then
get `completed_late`. This may explain the tester's two requests that were 0.4 s late without it; that run was not repeated.

**Rejected.** The wall clock, which proves nothing. A sum of outages, which counts one twice if members measure it from different terms.

**Cost.** New fields `clock_lags`, and the file `ledger/CLOCK`, written at each term and about once a minute.

**After a reboot.** The saved clock now counts from the start of the process, which covers a long wait for the other members, less the file's age of up to a minute. The time before that
stays uncounted. Only the wall clock spans a reboot, and if it is ahead, requests fail before their deadlines. The machine's uptime is no
bound either, because a volume can move to a machine that has run for months.

If every member has rebooted, the outage counts as far as [a majority's synchronized wall clocks](../fail-late.md#an-outage-with-a-reboot-of-every-member) confirm it. No more is possible: an outage of an hour, and one of 10 s after which the wall clocks are an hour ahead, give the members the same
disks and clock readings. A request with a minute left must fail in the first and must not in the second.

**If another member has not rebooted.** The `Hello` of each link between members carries the sender's estimate, and precedes every vote. A rebooted member adopts a higher one
for the term of its own saved clock. Both are lower bounds of one clock, and the message's delay only lowers it, so nothing fails early. With real processes and one
unchanged boot ID, the request succeeded before the change and fails after it.

Other terms are ignored, since they may belong to a superseded log. Asking the members after the election was rejected: it delays the term if one is silent.
The cost is the field `Hello.clock`, which earlier releases ignore and do not send.

**Tests.** `TestDueTimesAreNeitherEarlyNorExtendedAfterOutages`, `TestDeadlineThatPassesDuringARestartFailsTheRequest`, `TestTermIsNotTakenAsOnTimeIfAllEntriesOfTheLastOneArrivedLate`,
`TestSavedAnchorLastsUntilAReboot`, `TestRebootedLeaderCountsTheOutageThatAnotherMemberHasMeasured`, `TestOnlyARebootedMemberAdoptsAHigherClockOfItsTerm`.
