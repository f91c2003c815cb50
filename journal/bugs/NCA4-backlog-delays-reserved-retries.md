# NCA4: after an outage, a backlog got a reserved stream refused

- **Found by** the tester of the capacity fixes.
- **Symptom:** 57 to 78% of the stream's requests were on time. Now all are.
- **Cause:** That of [NCA1](NCA1-backlog-drains-slowly-after-outage.md). The backlog held the quarter of the workers that all isolated batches shared, and the stream's retries waited for it.
- **Fix:** That of NCA1. Deferred and declined requests also have a quarter of their own.
- **Test:** `TestDeferredRetryDelaysNoRetryOfALostRequest`.
- **Cost:** Both kinds of retry together can take half of the workers.
