# COR8: after a scale-down, the last worker stayed a straggler

- **Found by** the core tester.
- **Symptom:** A long request stayed queued beside the only worker, which was idle.
- **Cause:** Only a result led to a review of the stragglers, and a straggler declined long requests whether or not another worker existed.
- **Fix:** A pool with stragglers reviews them when it dispatches, and a straggler yields only to a worker that can serve. See [one definition of a worker that can serve](../usable-capacity.md).
- **Test:** `TestLastWorkerRunsALongRequestAlthoughItWasAStraggler`.
- **Cost:** One pass over the workers per 25 ms while a pool has a straggler.
