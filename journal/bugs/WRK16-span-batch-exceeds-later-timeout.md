# WRK16: a span's batches exceeded the timeout of a later stage

- **Found by** the workers tester.
- **Symptom:** One stream's cost lay at a span's first stage, and another's at its second, whose `timeout` was 2 s. 13 to 19 batches of the second stream needed 2.1 to 7.5 s there.
- **Cause:** The longest batch divided each timeout by that stage's share of a typical batch, not of this one. The first stage's timeout had the same defect.
- **Fix:** Each request records the largest share that it takes of any member's longest batch, and the shares of a batch sum to at most 1.
- **Test:** `TestSpanBatchFitsTheTimeoutOfEachMember`, for the first member and for the second.
- **Cost:** Near the timeouts, a batch that mixes requests with costs at different members is up to the number of members smaller than it could be.
