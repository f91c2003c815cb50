# NVO2: a store that throttled some reads stranded a join of many parts

- **Found by** the tester of PAR14's fix.
- **Symptom:** The store answered 30% of the downloads with 503. A join of 300 parts still waited after 150 s and over 1,500 downloads.
- **Cause:** A prefetch discarded all finished downloads at the first one that failed, so every part had to succeed in one pass.
- **Fix:** A prefetch retries each failed download, with the probes' backoff. It gives up once one object has failed for a minute. Without that limit, an unreadable object would reserve the memory of all prefetches for good.
- **Test:** `TestJoinGetsItsPartsFromAStoreThatFailsSomeReads`.
- **Cost:** An object that becomes unreadable keeps its item's share of the 256 MiB for that minute.
