# HC1, HC4, VC5, HC2, VC2: the pause for disk space came too late, or for nothing

**Found.** By the core tester (HC) and the tester of the last fixes (VC). Large checkpoints (HC1, VC5) or the results of running batches (HC4) filled the disks, and the
members crash-looped. One large result (HC2), or effects that were already logged (VC2), stopped a backlog that fitted.

**Cause.** The fixes of HB1, LB1 and LB2 paused the stages by an estimate and a fixed floor. The floor ignored the second copy of `STATE` and the batches that were running.
The estimate was a mean, and a paused backlog could never correct it.

**Fix.** The pause is gone, and estimates affect only admission. The leader decides when it has the output in hand.
- Each member reports its free space at a log index, less its next `STATE` and its memtables. The leader deducts four times the entries after that index.
- A report that does not fit is dropped like a lost one. Its request keeps the size, and an inventory sends it again once that fits.
- The margin falls along the route. With one margin, the checkpoints of the first stage would take the space that their completions need.
- An intent reserves the largest output, since its stage cannot run again.
- The log's retention, spare files and newest segment follow the free space. A `STATE` that does not fit is postponed, and a start deletes a partial one.

**Rejected.** Keeping the reports in the leader's memory has no bound. Reserving the largest output for every running request would limit the concurrency of every stage.
The least space of all members would let one small disk stop the cell. The median alone ignores that members truncate their logs at different times.

**Failed attempts.** Limiting all of the log by the free space sent a slow follower four snapshots in four minutes, on 512 MiB. Entries that an active member lacks are now exempt.
With too little CPU, one member's disk reached 0 MiB in one run of VC5; three repeats with more CPU did not show it. The likely cause is that a member silent for 300 ms did not count.
It now counts for 10 s, and a large `STATE` leaves some room for the log.

**Cost.** On a full disk, stages run for nothing: backlogs of about three times the disk, with a retention of 30 s, took 1.05 to 1.7 runs for each request. A new leader
tries each waiting request once more. A cell runs at most one `at_most_once` request for each free MiB. `Health.disk_space` replaces two unreleased flags.
Members of an older build report no space, and are not waited for. A minority with smaller disks still stops (LB2).

**Tests.** `TestLeaderLogsOnlyTheOutputsThatFitOnDisk`, `TestLeaderSendsRequestsAgainOnceTheDiskHasRoom`, `TestCheckpointsLeaveDiskSpaceForTheirCompletions`,
`TestIntentReservesDiskSpaceForItsOutput`, `TestFreeDiskSpaceOfACell`, `TestLeaderListsTheDiskSpaceOfActiveVoters`, `TestFreeDiskSpaceExcludesOnlyWhatIsLoggedAndUnwritten`,
`TestPersistWaitsUntilTheStateFits`, `TestOpenRemovesAPartialStateFile`, `TestLogShrinksWithTheFreeDiskSpace`.
