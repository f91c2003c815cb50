# NDH2: denied listings got healthy workers excluded

**Found by.** The tester of the fixes to holds, retries and store access.

**Symptom.** While all listings and one download a second failed, 15 to 31% of a reserved stream that never uses the store was refused.

**Cause.** After a failed read, [NCL6's fix](NCL6-worker-without-store-keeps-getting-requests.md) took a failed listing for the worker's own outage once another worker had read. That compared different calls.

**Fix.** A failed listing is followed by the write of a probe. A worker that has lost no output reports an outage only while its reads, its listings and that write all fail.

**Tests.** `TestDeniedListingIsAnOutageOnlyWhileReadsAndWritesFailToo`. `TestWorkerWhoseKeyIsRevokedGetsNoMoreRequests` now also covers late downloads and an `at_most_once` stage.

**Cost and limits.** One write of 256 KiB after a failed read and a failed listing. A worker that can only write stays in its pool.

**Wrong guess.** The refusals of unreserved requests while 70% of the store's calls fail also occur before NCL6's fix. They stay open as NDH5, with an unknown cause; the release had none in two runs.
