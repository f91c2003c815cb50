# SDK8: one damaged result stopped the Python and TypeScript iterators

**Found by** the tester of the clients and connectors. After one changed bit, every restart ended as `unavailable` at the same record.

**Cause.** The checksum fails after the response has begun, so the gateway could only truncate it, in every attempt.

**Fix.** A gateway remembers such an object for a minute, and answers the next HTTP attempt with 410 `result_lost`, by URL and by key. gRPC has always ended with `DATA_LOSS`.

**Cost.** A repaired object is served over HTTP up to a minute later. A client may download it once from each gateway first.

**Rejected.** Verifying before sending reads every result twice, and is silent for longer than a client waits.

**Test.** `TestAttemptAfterATruncatedDownloadIsToldOfTheDamage`.
