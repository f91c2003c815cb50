# TD6: after one 429, a request waited at a frozen service beside an idle worker

- **Found by** a tester of the recent fixes.
- **Symptom:** In a pool of three, the request took 30.1 s instead of 0.7 s.
- **Cause:** The last fix of [A13](A13-deferred-document-pauses-pool.md) took one deferral as evidence against the document, and kept its hedge off the last worker.
- **Fix:** 9f2dd80 was reverted. Under load it had shown no gain.
- **Cost:** Such a hedge can pause the third worker again. A13 was still open.
- **Test:** `TestDeferredRequestIsHedgedOnTheLastOfThreeWorkers`.
