# NLT4: in Go, a bulk request overtakes another after a refusal of its key (open)

- **Found by** the tester of [NIS4's fix](NIS4-bulk-inherits-refusal.md). Release 2752578e kept no order either.
- **Symptom:** A call has the payloads `a`, `b` and `a` under one key, and the first is refused for its deadline. The third is accepted, and `b` gets `conflict`, in 10 of 10 calls to a real cluster.
  Over HTTP, `b` is accepted, as it would be with single submissions (IMP1).
- **Cause:** `divideIntoRounds` puts every request with the first one's content into round 0, which assumes that the first one decides the key.
- **Next attempt:** Send such a request early only if its deadline and hints equal the first one's too.
- **Test:** `TestBulkRequestWaitsForOtherContentAfterARefusalOfItsOwn`, an expected failure.
