# NVO3: a join with an uploaded payload and over 256 MiB of results never started if downloads paused

- **Found by** the tester of PAR14's fix.
- **Symptom:** With 70 results of 4 MB and a payload of 300 kB, the join was still `waiting_for_store` after 200 s.
- **Cause:** The payload and the results had separate prefetches. An attempt consumed the payload and stalled at the results, whose prefetch then left no room for the payload's.
- **Fix:** A failed read prefetches all objects of its item together. Meanwhile, `RunDownloads` fails the item before it reads or consumes any of them. That replaces `ReadPart`, the companion object, the count of suspended objects and `IsStoreSilent`.
- **Test:** `TestJoinPrefetchesItsPayloadAndPartsTogether`, with a failure of the payload and of a result.
- **Cost:** A failed read of a join's payload now prefetches its results too, even if another worker then runs the join.
- **Result:** That join ends after one prefetch and 75 downloads. On overloaded cores, its 280 MB can exceed the `timeout` of 4 s after the prefetch, even before the handler is called. That uses an attempt, and the next one prefetches again.
