# HF7: a large document that waited counted as a stall

- **Found by** the core tester.
- **Symptom:** Three of four workers ran documents of 20 s, and two more waited. All 100 requests of a reserved stream were refused, although the fourth worker was kept for them.
- **Cause:** Admission took any queue without a completion for a stall.
- **Failed attempt:** It is none while some requests run, but fewer than there are usable workers.
- **Undone:** A tester found a regression. Requests that may not use the spare worker were accepted, and ended up to 17 s late (AF2). A needless refusal is the lesser fault.
- **Fix:** Beside a spare worker, the stall is omitted only for reserved requests of the stage's tightest class, which the scheduler never keeps off that worker. A reserved stream is still refused if a tighter one uses the stage.
- **Tests:** `TestStallBesideASpareWorkerSparesOnlyTheTightestReservedRequests`, and `TestQueueBesideASpareWorkerIsAStall` for the regression.
