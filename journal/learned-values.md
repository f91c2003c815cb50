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
| skips, parts | stream and type | one of a window | **by requests** |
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
| usual work | stream, at each gateway | 1.5 times, but **the first 32 requests set it** (SCH10) | **by 600 s of reserved traffic** |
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
- The scheduler reports a request under its stream's deadline in the stream's class, so a tighter class has only the gateways' estimate.
