# The baselines

**Problem.** A saving means something only against rivals that were tuned with the same care. The baselines run in the same
scheduler core as `deadline`, with its prefetching, retries and learned costs, and differ only in queue order and batch content.

## Parameters

A FIFO server has a batch cap per stage, which makes six numbers for each pool, and 240 for `silo`. They are reduced to one:
the share of the pool's tightest deadline that full batches take, divided between stages in proportion to `sqrt(setup / item)`.

Tuning runs on the reference, seed 1, 16 s, with round trips of 0.4 ms. Cells give the worst stream's on-time share.

| `slack` at 720 replicas | floor 1.3 | floor 1.6 | floor 2.0 |
| --- | --- | --- | --- |
| margin 0.05 | 98.70% | 98.24% | 94.82% |
| margin 0.09 | 99.37% | 99.03% | 97.29% |
| margin 0.13 | 17.99% | 99.26% | 98.40% |
| margin 0.18 | 0% | 99.56% | 98.65% |

The batch size at which `slack` compares the stages' times hardly matters: 3, 8 and 14 gave 99.06%, 99.03% and 99.09%.

| share | 0.55 | 0.62 | 0.7 | 0.76 |
| --- | --- | --- | --- | --- |
| `priority` at 1,030 | 0% | 99.81% | 99.50% | 98.30% |
| `fifo` at 1,500 | 91.36% | 99.12% | 97.72% | 96.37% |

`tiers` needed 938, 805, 780 and 906 replicas at shares of 0.5, 0.6, 0.7 and 0.8.

Every baseline has a cliff on one side, where batches become too small to carry the load, and a slope on the other. The first
guess, a share of 0.8, was on the slope for all of them. With longer network delays the best values moved, so the baselines now
subtract the measured delays from the deadline first, and the defaults were tuned again: margin 0.14 and floor 1.6, and shares of 0.63 for
`fifo`, 0.78 for `priority`, and 0.75 for `tiers` and `silo`. `--tune` tries the neighbouring values for each fleet size and pool.

## Results

`vireo plan --workload reference --policy slack --compare priority,fifo,tiers,silo --tune`, at commit 7412315. The second
column is from a separate model with exact cost curves and 6 ms of overhead per request, made before this code.

| policy | replicas | separate model |
| --- | --- | --- |
| `fifo` | 1,539 | 1,539 |
| `silo` | 1,303 | 1,222 |
| `priority` | 937 | 1,028 |
| `tiers` | 886 | 824 to 838 |
| `slack` | 760 | 711 to 755 |

None is more than 8% above the model. That the first row agrees exactly is chance: the search is only exact to 1%.
