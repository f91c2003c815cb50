# NSF1: after a short slowdown, one stream's cost is predicted hundreds of times too high

- **Found by** the developer who traced why the test of [NAE3](NAE3-flood-beside-recurring-slowdowns.md) had fallen to 37% on time. It was seen only in the simulator.
- **Symptom:** A stage is four times slower for 0.4 s of every second. One stream's items of 20 ms were predicted as 10 to 200 s, and it was refused as `deadline_infeasible` for most of the next 18 s.
  Smaller errors made its requests count as several, or as surplus.
- **Cause:** Eight outliers in a row reopen a class's factor, which then takes the whole error of its next batch. The filter's linearized step is the logarithm of the batch's ratio over the class's share of the batch.
  For one item of eight in a batch that is four times slower, that is a factor of about 10,000.
- **Fix:** One batch moves a factor by at most its own ratio, or by e if that is more.
- **Test:** `TestSlowBatchDoesNotInflateTheCostOfItsSmallestPart` predicted 198 s instead of 80 ms.
- **Cost:** A stream that really becomes far costlier, and has only small parts of mixed batches, may need more batches to be learned.
- **Wrong guess:** That a later change of admission had undone NAE3's fix. Of six pieces, only NAD3's changed the two seeds that were tried, and without it the test had 41%. The earlier 48 to 52% were probably lucky.
- **Not chosen:** Reopening a factor only by the measured ratio gave a mean of 50% over 16 seeds, and ending the classes' outlier runs at a shift of the stage 49%. Neither bounds the step.
- **Open:** During such slowdowns the model still confuses setup with item cost, and one stream with the stage, by smaller factors.

| the reserved stream's share on time | seeds 1 to 12 | mean |
| --- | --- | --- |
| without NAE3's and NAD3's fixes | 11 to 47% | 32% |
| with them | 11 to 52% | 40% |
| with this one too | 34 to 61% | 49% |
