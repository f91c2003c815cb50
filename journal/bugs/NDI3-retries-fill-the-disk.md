# NDI3: retries, and bursts of new requests, filled the disk and crashed log nodes

**Found by.** The tester of the fixes to disks, in 2 of 15 runs that retried a failing backlog at the reserve.

**Symptom.** One member reached 0 bytes and crashed in a compaction. In another run a member stayed at 5 MiB, too little to compact, and every stream was refused.
Four concurrent `requests retry` with 9 MiB above the reserve crashed a member at once. So did bursts of 400 new requests of 250 KB, which the search for other records without a claim found.

**Cause.** Only the gateways' gates kept retries and interactive requests off a full disk. They learn of it a measurement, a heartbeat and a grant later, and their credit bounds memory, not disk space.

**Fix.** The leader claims the space of each accept, and leaves the margin. A new request that does not fit is refused as `storage_full`. A page of retries ends before one that does not fit, and the next page resumes there.
The claim of a new request ignores silent members, whose last measurement would get requests refused for 10 s after a crash.

**Tests.** `TestLeaderStartsOnlyTheRetriesThatFitOnDisk`, `TestLeaderAcceptsOnlyTheRequestsThatFitOnDisk`, `TestPageOfRetriesEndsBeforeOneThatDoesNotFitOnDisk`.

**Cost.** A burst of over a quarter of the space above the margin, within one measurement, is partly refused.

**Still without a claim.** Attempt counts, revocations and the leader's own failures, which have a few hundred bytes for each unfinished request; and the cost model, node list and statistics, which have fixed rates.

**Wrong guess.** The tester's probe no longer reached the reserve after [NDI1's fix](NDI1-failing-backlog-fills-the-disk.md). A file that takes the spare space brought the crash back.
