# SG2: a recorded violation of a property could grow without failing CI

- **Found by** a review of the changed fault tests.
- **Symptom:** Since 028162e5, `TestRecordedWorkloads` did not compare a loss that was already above its limit, which was true of 60 of the 280 recorded losses. The others could rise from 0 to 11%.
- **Fix:** Each loss is compared by `hasDeclined` again, as before that commit. The record is unchanged, and passes.
- **Also:** Two tests in `lateness_test.go` took their bounds from `minLatenessRate`, so they passed with any value of it. They now state 40 and 10.
  That constant went from 0.5 to 2 in 8d97de49: a stream that is always late now has four times as many late probes.
- **Not restored:** The records were rewritten after each change of admission, so they do not show the declines of those changes. In 9accec00, `free` went from 0.1% to 21% on seed 114 and from 0.2% to 40% on seed 157,
  `proportional` from 22% to 46% on seed 164, and `isolated` from 1% to 14% on seed 168. That commit reverted longer backlog limits.
  Against the first record, four losses are over 5 points worse: `free` on seeds 112 (8% to 43%) and 180 (3% to 9%), and `proportional` on seeds 163 (41% to 48%) and 164 (30% to 46%).
