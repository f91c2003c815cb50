# KN59: short stalls of a stage's service started a quota that outlasted them by seconds

- **Found** in runs of `reference` on VMs. One refused a third of all requests, of every deadline, for 2 s in which the queues were empty and nothing was late. That ended when the leader that provides the tables changed.
  Before that, the index service had stalled for 50 to 170 ms about once a second, while over half of its VM's CPU was stolen. The run did not log the causes of refusals. In the simulator, such stalls give the same pattern, from a stage's quota.
- **Wrong guess:** the platform's quota. It did not start in the reproductions with stalls.
- **Cause:** The misses behind a pause do not count as a shortage, but a pause meant no result at all. These stalls left a third of the throughput. Each raised the quota's level, which falls far more slowly, and so did the
  refusals of tight requests during the stall.
- **Fix:** Neither counts for a quota while a stage with a queue is behind two thirds of its recent throughput, or for 0.3 s afterwards. Corrections still count them, since a lasting slowdown needs one.
- **Tests:** `TestRepeatedPartialStallsStartNoQuota`, and `TestMissesCountAgainWhileASlowdownLasts` for the opposite case.
- **Cost:** After a sudden lasting slowdown, a quota starts later: by 2 s for a factor of three. Backlogs and corrections refuse meanwhile.

`reference` at 720 slots with `--delays shared`, one seed, of about 540,000 requests in 9 s:

| the index stage is | refused | late | refused after the fix | late |
| --- | --- | --- | --- | --- |
| 2.5 times slower for 0.2 s, four times | 54,063 | 16,835 | 13,562 | 19,498 |
| 3 to 6 times slower for 0.1 to 0.3 s, four times | 27,636 | 21,073 | 17,051 | 22,642 |
| 4 to 8 times slower for 0.1 to 0.2 s, six times | 75,485 | 24,605 | 20,165 | 28,638 |

**Failed attempts.** Releasing a quota faster once the misses have ended raised `platform-cpu/late` from 3.1 to 5.4%. Not counting a miss that the platform's delay alone explains raised `small-fleet-22/late` from 2.1 to 4.0%.
So a quota that has started still takes up to 8 s to end.

**Also seen, and not changed.** A leader that gets a Demand only every 60 ms takes that gap for a pause. In the simulator, the cells that provide no tables thus ignore most outcomes for their quotas and corrections.
