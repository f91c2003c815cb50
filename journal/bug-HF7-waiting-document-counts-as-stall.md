# HF7: a large document that waited counted as a stall

- **Found by** the core tester.
- **Symptom:** Three of four workers ran documents of 20 s, and two more waited. All 100 requests of a reserved stream were refused, although the fourth worker was kept for them.
- **Cause:** Admission took any queue without a completion for a stall.
- **Fix:** It is none while some requests run, but fewer than there are usable workers.
- **Cost:** If a dispatcher freezes after such a summary, only the backlog shows it, as after a summary without a queue.
- **Limit:** The summary counts requests, so long batches of several items still look like a stall.
- **Test:** `TestQueueBesideASpareWorkerIsNoStall`.
