# SCH15: a small stream whose deadline barely fits gets a reserved neighbour refused (open)

- **Found by** the scheduling tester.
- **Symptom:** 15 requests/s with a deadline of 85 ms, of which one request needs about 70 ms, get half of a reserved bulk stream refused.
- **Measured** in the simulator, on seven workers:

| tight deadline | bulk refused | tight on time | mean batch | utilization |
| --- | --- | --- | --- | --- |
| 85 ms, without admission | 0 | 33% | 4.1 | 97% |
| 85 ms | 47% | 25% | 1.7 | 93% |
| 100 ms | 35% | 62% | 2.3 | 95% |
| 130 ms | 15% | 90% | 3.2 | 96% |

- **Cause, by those figures:** The tight stream's waits count as a shortage of workers. But what the quota sheds becomes smaller bulk batches, not an idle worker, so the tight stream gains nothing.
- **Not tried:** Ignoring the misses of a stream with little slack would only move the threshold, as the last rows show. The scheduler would have to keep a worker ready with the capacity that a quota frees.
- **Test:** `scheduling/marginal_stream_refuses_reserved_neighbour.py`, an expected failure.
