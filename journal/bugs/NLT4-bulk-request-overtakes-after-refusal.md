# NLT4: in Go, a bulk request overtook another after a refusal of its key

**Found by** the tester of [NIS4's fix](NIS4-bulk-inherits-refusal.md). A call had the payloads `a`, `b` and `a` under one key, and the first was refused. The third was accepted, and `b` got `conflict`, in 10 of 10 calls.

**Cause.** `divideIntoRounds` sent every request with the first one's content at once, which assumed that the first one decides the key.

**Fix.** The rounds are gone. Go submits a key's requests in order and derives duplicates, as a gateway does; see [the rules of a bulk call](../bulk-rules.md).

**Tests.** `TestBulkRequestWaitsForOtherContentAfterARefusalOfItsOwn`, and the shared case "other content after a refusal of the key". The test of NIR4 no longer expects identical requests to be sent; `TestBulkSendsOnlyThoseDuplicatesThatMayBeInvalid` expects that they are not.

**Cost.** A duplicate with a deadline above 24 h is sent, since only a gateway knows whether that is valid, and so can use `max_rate`.
