# NAD3: admission accepts more than the one spare worker can serve (partly fixed)

- **Found by** the tester of the admission fixes.
- **Symptom:** Three of four workers run documents of 20 s, and a reserved stream sends work for three. About half of the accepted requests are late, by up to 13 s.
- **Cause:** A class's workers are reduced only by the rate of looser work, not by the long batches that run. HF7's stall hid this by refusing the whole stream.
- **Not undone:** Without HF7's fix the stream is refused at any rate, and with a trickle of requests, which ends the stall, it is as late.
- **Fix:** A stage reports a histogram of its workers' remaining times, and a class counts only those that end within its deadline. 10 of 80 accepted requests are late.
- **Failed attempts:** With the predicted end alone, 60 of 116 were late, since the documents outlasted their prediction. So 2.5 deviations are added.
  Expecting a batch to last as long again as it has run left 7 late, but got 1.3% of a reserved stream refused beside giant documents.
- **Cost:** 128 bytes in each summary.
- **Open:** Most of the rest is late at the onset, and the others wait for 1.95 s of their 2 s. A reserved request keeps a reserve of only 5% for the model's errors, as in SCH12.
- **Tests:** `TestWorkersWhoseBatchesOutlastADeadlineDoNotCountForIt`, `TestWorkerWithALongBatchCountsAsBusy`, and `scheduling/spare_worker_counts_as_whole_pool.py`, an expected failure.
