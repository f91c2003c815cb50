# OD5: `vireo cell add` timed out with thousands of outcome feeds

**Found by** the tester of the operator's tools: four of four attempts with 9,000 feeds.

**Cause.** `copySinks` read each feed's status in sequence, and each read takes a commit. The command has one minute, and a repetition began at the first feed.

**Fix.** Up to 256 feeds are copied at once, so they share commits, and a failed call repeats only its feed. The command took 10 s with 9,991 feeds on a busy machine.

**Elsewhere.** `sink parked list`, `sink parked discard`, `sink remove` and `sink unbind` read every feed to use one. They now skip the others, and take 0.1 s there. `sink list` still reads all in sequence, but its timeout is per feed.

**Cost.** A burst of calls to the leaders during the addition.

**Tests.** `TestSinksOfThousandsOfFeedsAreCopiedInSeconds`, `TestCommandForOneSinkReadsNoOtherOutcomeFeed`.
