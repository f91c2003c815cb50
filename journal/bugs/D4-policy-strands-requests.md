# D4: policy strands requests

Found by the dispatch tester. Under `silo` or `tiers`, accepted requests never ran.

- **Cause.** Their pool had no worker.
- **Fix.** Such streams use the first pool with a linked worker. A worker of an unknown pool serves pool 0.
- **Cost.** Those streams are not isolated.
- **Tests.** `TestStreamRunsWhateverThePoolOfTheWorkers`.
