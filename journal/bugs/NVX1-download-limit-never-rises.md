# NVX1: one oversized document limited a worker's downloads for 5 min

**Found by** the tester of [NCN4](NCN4-slow-downloads-used-attempts.md)'s fix, which caused it. The store had a rate per connection and no shared limit. After one oversized document of another stream had finished, 26 of 60 reserved requests were late, on a worker with 16 slots that needs 5.

**Cause.** After a timeout, the limit rose only to half of the measured rate. That admits no further download if each takes over half of the `timeout`, so a higher rate was never measured.

**Fix.** The measured rate is removed. A download that succeeds permits one more than ran at its start. All 60 are now on time.

**Test.** `TestDownloadsAreLimitedAfterATimeoutAndRiseWithEachSuccess`. It no longer expects one fast download to raise the limit by several.

**Cost.** On a saturated link, the limit now rises until downloads time out again, which uses no attempt. In single runs, NCN4's case took 54 s instead of 48 s, and 122 s instead of 118 s with two workers and 64 documents.

**Failed attempt.** A lower bound on the measured rate stalled at two downloads if they started together, since that rate counts only those that still run at the end.
