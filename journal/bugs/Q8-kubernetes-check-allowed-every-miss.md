# Q8: the scale-up check of the chart allowed every request to miss

**Found.** By reading the history: f5ec614 lowered it from 99% to 0% on time after admission had refused 12 to 32% of its requests.

**Cause.** The check was right. Eight closed-loop clients on two workers at 80 ms an item need at most 0.7 s of their 2 s, so the refusals were bug K14.

**Fix.** It requires 99% again.

**Test.** `scripts/test-kubernetes` has not run since. The same load on plain processes had no refusal in two runs of 680 requests. While K14 is open, the check can fail.

**Run.** On four cores, the chart installed and served, but the scaling check timed out at 3 and 4 of 5 replicas, as it does with 05b570c. So the restored assertion has not been reached.
