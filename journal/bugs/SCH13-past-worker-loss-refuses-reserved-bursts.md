# SCH13: after a loss of workers, a third of reserved bursts was refused for minutes

**Found.** By the scheduling tester. Three of four workers were down for 15 s. Of each later burst of 330, about 210 were accepted.

**Cause.** The late requests raised the stream's correction, which falls only slowly below a factor of 2.7.

**Fix.** A request raises it only if it is later than the workers lost since its admission explain (`worker_history.go`).

**Tests.** `TestLossOfWorkersRaisesNoCorrectionForEarlierRequests`, and `TestClusterRecoversFromAnEpisode/loss-of-workers`.

**Cost.** A fleet that keeps losing workers gets less of a reserve from the correction. The slow fall after other causes remains; see [learned values](../learned-values.md).
