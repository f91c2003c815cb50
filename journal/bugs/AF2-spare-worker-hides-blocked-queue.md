# AF2: a spare worker hid a blocked queue

- **Found by** the tester of the fix of [HF7](HF7-waiting-document-counts-as-stall.md).
- **Symptom:** 9 of 12 accepted requests ended late, by up to 17 s.
- **Cause:** A spare worker cleared the stall for every request, also for those that were too costly to use it.
- **Fix:** That change is undone.
- **Test:** `TestQueueBesideASpareWorkerIsAStall`.
