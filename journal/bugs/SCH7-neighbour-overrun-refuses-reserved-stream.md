# SCH7: three long documents refused another stream's reserved requests for a minute

**Found.** By the scheduling tester. 30 to 60 s after three documents of 25 s, an idle fleet refused 63% of another stream.

**Cause.** Every batch's overrun entered one mean without a limit, and that decayed only with new batches.

**Fix.** A sample is at most 8 times its prediction, and the mean decays while workers are idle.

**Tests.** `TestClusterRecoversFromAnEpisode/long-documents-of-another-stream`.

**Cost.** Longer stalls, and those of a lightly loaded stage, are underrated. The efficiency meter still measures them under a queue. The decay, not the bound, raised the `free` loss of seed 121 from 1.7 to 5.3%.
