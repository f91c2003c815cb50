# NAD3: admission accepts more than the one spare worker can serve (open)

- **Found by** the tester of the admission fixes.
- **Symptom:** Three of four workers run documents of 20 s, and a reserved stream sends work for three. About half of the accepted requests are late, by up to 13 s.
- **Cause:** A class's workers are reduced only by the rate of looser work, not by the long batches that run. HF7's stall hid this by refusing the whole stream.
- **Not undone:** Without HF7's fix the stream is refused at any rate, and with a trickle of requests, which ends the stall, it is as late.
- **Next attempt:** Report the workers whose batches end after a class's slack, and subtract them in `updateRates`.
- **Test:** `scheduling/spare_worker_counts_as_whole_pool.py`, an expected failure.
