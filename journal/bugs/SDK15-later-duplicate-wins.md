# SDK15: of two bulk requests with one key, either could win

**Found by.** The tester of the SDKs.

**Symptom.** In 55 of 100 calls the second ran, and the first got the conflict.

**Cause.** The gateway and Go's `SubmitMany` started all requests concurrently. Python and TypeScript could also send the second in an earlier body, or have it accepted while they resent the first.

**Fix.** In the gateway and in Go, a request waits for the answer to an earlier one with its key and other content. Python and TypeScript never put it into an earlier body.

**Tests.** `TestBulkAcceptsTheFirstRequestOfAKey` replaces the script, which passes. Python and TypeScript each have "sends the requests of a key together and in order".

**Cost.** One round trip for each other content of a key.

**Failed attempt.** Making identical requests wait too caused [NIR4](NIR4-bulk-duplicates-use-max-rate.md) and [NIR5](NIR5-bulk-duplicate-in-doubt-is-refused.md).
