# D7: drain strands long requests

Found by the dispatch tester. After SIGTERM to one worker, long requests never ran, beside an idle worker.

- **Cause.** They waited for a long batch whose result, from a draining worker, woke no pool.
- **Fix.** A pool with a queue and an idle worker is examined every 25 ms.
- **Cost.** That timer.
- **Tests.** `TestLongRequestsRunAfterADrainingWorkerFinishesTheFirst`.
