# KN15: an interrupted page of `requests retry` was not counted

**Found by.** The final audit, which documented it and loosened a test.

**Symptom.** 642 of 655 were reported after the cell had paused for 21 s, although all ran. The loss of a gateway did the same.

**Cause.** The repetition of a page listed only the failures without a retry. The ID by which a leader recognizes its own retries lasted for one call of the gateway.

**Fix.** The SDKs draw one `call_id` for all pages and attempts. A listing with it includes the failures that it has retried.
A retry's outcome deletes the failure, so the ledger keeps a summary without the error's message until the failure would have expired.

**Tests.** `TestRetryReportsEveryFailureThroughTheLossOfItsGateway`, `TestRepeatedPageReportsTheRetriesOfItsCall`, `TestRetriedFailureIsListedForItsCallUntilItExpires`, and one each in Python and TypeScript.
`TestKeptFailuresLeaveDiskSpaceForOtherStreamsAndTheirRetries` requires exact counts again.

**Cost.** A parameter in HTTP and gRPC, so the new Python and TypeScript SDKs need new gateways to retry. A key prefix in the ledger, with one read and a short value per retry. A retry's listing skips over the summaries of earlier calls.

**Rejected.** Keeping the summary in its place would count as kept failures, and could keep a stream refused with nothing left to retry. A report in the gateway's or the leader's memory is lost with that process.
