# Learned values, and how they recover

Several bugs had one cause: a value decayed only with the traffic that it refused, or one stream's outlier set it for all. So each value needs an owner, a bound on one sample, and a decay in time.
`TestClusterRecoversFromAnEpisode` checks the result: 10 s after an episode, a stream misses at most 2% more than without it. It has six episodes.

**Bold** marks a gap. The rows of the quota, the platform's limit, the payload window, skips and parts are from their comments, and were not tested again.

| value | owner | bound on one sample | decay |
| --- | --- | --- | --- |
| cost curve and noise | stage and version | clipped as an outlier | **by batches**; probes keep them coming |
| cost factor | stream and type | clipped as an outlier | **by its own batches**; probes |
| costly mode | stream and type | all other samples together; a shared stall is one sample | **by 1,000 items**; a restore gives it a full window |
| replica speed | worker | clipped as an outlier | by its batches |
| skips, parts | stream and type | one of a window; for parts, four times the count without it | **by requests** |
| overrun | stage | 8 times the prediction | 2 s under load, and 8 s of idle time |
| dispatch latency, entry and outcome delay | stage, chain | a median, or 8 times the mean | by the samples of every class |
| delay histograms | the urgent class | one count | 8 s, **only above 4,000 samples**; near a stream's deadline, the previous row caps their base |
| mean item, padding and input bytes | stage, or class | **none** | **by 32 samples** (HF1) |
| efficiency | stage and class | to a third of the workers | in time |
| overload | stage, class and tier | complete at 30% of a slack's work | 2 slacks |
| correction | stream and tier | 50 prior outcomes; no pause, platform delay or loss of workers | in time, but **slowly below 1** while backlogs test it |
| lateness limit | stream | one trial | by trials at 2 requests/s or more, or 5 s without one |
| pessimistic model | stream | one probe | its deadline and 1 s |
| transit time | stream | a minimum | 30 s |
| usual work | stream, at each gateway | 1.5 times, but **the first 32 requests after its measurement set it** | **by 600 s of reserved traffic** |
| quota level | stage or platform | a largest rise | in time |
| byte rate, payload window | cell | per window | by windows |

## Still to do

- A real slowdown still leaves a correction of 1 for minutes. Only a loss of workers is taken out of its input.
- Two separate stalls within 1,000 items still make a costly mode, and one batch's excess counts until two further outliers are known. The predictor has no clock to decay it by.
- The recovery property lacks generated episodes, and a failover after each.
- HF3 was not attempted again. The proposed ratio uses each stream's usual work, so it would hide documents that are costly only at the later stage. It needs the admitted work by route in a Demand.
- Reserved bursts have a reserve of only 5% of their slack; see [SCH5](bugs/SCH5-reserved-burst-ignores-route-time.md) and [SCH12](bugs/SCH12-admission-ignores-stage-timeout.md).
  The next attempt is to test them against their class's limit alone, and to measure what that costs `isolated` and bursts that fit.
- `updateRoute` gives batching time to a stage with a `max_batch` of 1, so it overrates the setups of the route's other stages.

## Effect on other workloads

These compare the fixes of SCH2, SCH3, SCH5 to SCH7, SCH9, SCH11 to SCH14, USR1, MV1, UW1 and HF7 with the commit before them.
`reference` at 615 replicas has a worst stream of 99.67, 99.84 and 99.80%, against 99.63, 99.84 and 99.80%.

| holds on, of the 53 tuning and the first 30 held-out workloads | `free` | `on-time` | `isolated` | `proportional` | `ample` |
| --- | --- | --- | --- | --- | --- |
| before | 57 | 72 | 72 | 58 | 78 |
| after | 59 | 71 | 73 | 58 | 78 |

| seed | loss | cause |
| --- | --- | --- |
| 121, recorded anew | `free` 1.7 to 5.3% | SCH7's decay of the mean overrun while workers are idle. It is 1.7% without that decay, and 5.3% without the bound on a sample |
| 108, recorded anew | `isolated` 1.6 to 4.3% | One interval of the flood. It ends without either SCH3's or SCH7's change. With seven other seeds for its arrivals, the loss is over 1% in three runs before and in none after |
| 30009, held out | `isolated` 10 to 24% | The undisturbed run's loss in that interval fell from 22 to 10%, with SCH3's change. That of the flood went from 32 to 34%. Its record is unchanged |
| 128 | `on-time` 1.0 to 1.7% | With five other seeds for its arrivals, 1.2 to 1.9% before and 1.0 to 2.1% after |
| 132, 169, 30031 | `on-time` 1.1 to 1.5% and 1.2 to 1.7%; `isolated` 0.2 to 1.7% | Not traced; within the test's tolerance |
