# SDK15: of two bulk requests with one key, either could win

**Found by.** The tester of the SDKs.

**Symptom.** In 55 of 100 calls the second ran, and the first got the conflict.

**Cause.** The gateway and Go's `SubmitMany` started all requests concurrently. Python and TypeScript could also send the second in an earlier body, or have it accepted while they resent the first.

**Fix.** In all four, a request waits for the answer to an earlier one with its key. After an `unknown`, the gateway gives the key's later requests that answer too, so one call waits for one timeout.

**Tests.** `TestBulkAcceptsTheFirstRequestOfAKey` replaces the script, which passes. Python and TypeScript each have "sends a key again only after its earlier request has an answer".

**Cost.** One round trip for each repetition of a key.
