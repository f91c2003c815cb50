# A smaller admission test

**Problem.** Of 117 held-out workloads, `on-time` had fallen from 109 to 103 and `isolated` from 106 to 103 ([accounts.md](accounts.md)), and admission had 141 constants.
The plan was to replace its reserves and corrections by the feasibility test of earliest deadline first. **That test lost, and was reverted.** All figures are from the simulator.

## Why workloads fail

| cause | examples | |
| --- | --- | --- |
| A grant omitted every change of a table below 0.1 ms, so a request's share of a short setup stayed 0. That came with the shared accounts | 30070 (4.2% late, and 0.2% with the fix), 30096, 188 | open; see the end |
| Surplus is deferred, but its limit ignored the earlier tiers that overtake it | 121, 40010, 40045 | open: a limit that falls with their rate broke `monotonic` on 39 |
| A stage loses its only worker. The late requests were accepted before that; refusing at once took 116 only from 3.6% to 2.9% | 116, 30042, 30090, 30104 | not admission's |
| Reserved requests of a tighter class surge after a looser burst was accepted | 30019, 30100, 30108 | open |
| The slack, 20 to 40 ms, is below the age of the reports | 110, 30078, 30087 | open |
| A backlog makes the scheduler's batches smaller: 5 items instead of 27 | 132 | open |
| Another stream's spike shares the burst tier with the start of a flood | 131, 168, 30078, 40031 | open |
| The model counts 5 ms for each batch of a busy `at_most_once` stage, which loses about half of that | `free` of 30127 | open |

## Each mechanism's own effect

A two-level experiment of 32 runs varied 25 factors, on 30 workloads for `free`, 64 for `on-time` and `isolated`, and 11 for `proportional`.
The first three columns are changes of a smoothed count of the workloads that hold. Unused columns of the design had effects of up to 1.6.

| factor | free | on-time | isolated | loss of `proportional`, points |
| --- | --- | --- | --- | --- |
| work by due time, reported by the dispatchers | −1.8 | +1.0 | −0.2 | 0 |
| predicting only the earlier tiers' arrivals | +1.9 | −0.1 | +0.6 | −0.4 |
| a margin that lasts 6 to 30 slacks | −1.3 | +6.8 | +0.5 | +7.8 |
| a reserved request may wait for its whole deadline | −0.9 | −2.2 | −0.2 | +0.7 |
| unless its stage is saturated | −1.0 | +3.9 | −0.8 | +0.2 |
| the streams' corrections | −0.5 | +3.6 | +0.6 | +2.6 |
| a reserve for other classes | −2.6 | +3.4 | −0.1 | +1.4 |
| a largest reserve of 40% instead of 25% | −3.3 | +2.7 | +0.7 | +1.8 |
| workers held by looser batches | −2.5 | +0.8 | +0.8 | +1.1 |
| surplus meets 1.4 times the backlog | −0.4 | +2.3 | +1.7 | 0 |
| a reserve for random costs | +0.3 | +0.1 | +0.5 | −0.1 |
| unusual surplus meets 2.5 times the backlog | −1.0 | +0.4 | +0.7 | 0 |
| efficiency, which a test of a stage at half speed needs | −1.1 | +0.1 | −0.1 | +0.5 |

Without the held workers, 1.5% of the other tight requests are late at the start of the flood of `overload`.

## The candidates

The exact test alone, with no margin and no efficiency, held `free` on 17 of 27 hard workloads instead of 3, but `on-time` on 9 of 25 instead of 11.
The candidate (the commit "predict overtaking arrivals from the last slack") kept a smaller margin with a long memory, by the class of the refused request, and had one reserve.
Work by due time (the commit "test against the measured work by due time") was tried on it once more: `on-time` stayed at 23 of 30, and `free` fell from 10 of 20 to 8.

The new seeds are the 130 quickest feasible ones of 50001 to 50288.

| | free | on-time | isolated | proportional | ample |
| --- | --- | --- | --- | --- | --- |
| 130 new seeds: before | 96 | 116 | 115 | 89 | 123 |
| the candidate | 96 | 116 | 119 | 84 | 118 |
| 117 held-out seeds, by now partly tuned on: before | 80 | 103 | 103 | 85 | 105 |
| the candidate | 81 | 101 | 107 | 74 | 105 |
| the small changes at the end | 81 | 100 | 106 | 81 | 106 |

| | before | the candidate |
| --- | --- | --- |
| worst stream of `reference` at 606, seeds 1201 to 1203 | 98.1%, 99.8%, 99.6% | 93.8%, 96.6%, 94.3% |
| at 720, with `--delays shared` | 98.8% | 89.4% |
| worst stream of `large` at 3,120 | 99.5% | 99.5% |
| `overload` at 270: late of accepted in the worst stream, two seeds | 0.4%, 0.5% | 1.6%, 1.8% |

**Wrong guess:** that the candidate was far ahead. On the workloads that I tuned on, it held `free` on 10 of 20 instead of 2, and `isolated` on 13 of 17 instead of 6.
But I had chosen them because the old test failed on them, so any other test gained there and lost elsewhere, unseen. The counts for `free` above have that bias too.
`reference` also held for 25 s, and failed in the full run. Tune on a random sample, with the full `reference` in it.

A long margin is the one large gain for `on-time`, and it costs `proportional` as much. That is the trade which [accounts.md](accounts.md) made the other way.

## Small changes, which are not on main either

The commit "keep the limit of surplus" has the old test with exact setup work, and without the two reserves that had no effect above: 138 constants instead of 141.
Its tuning counts are 35, 47, 46, 32 and 50, against 34, 47, 44, 34 and 50. But `isolated` of 114 and 30053 and `free` of 121 exceed their recorded losses, so it was reverted too.
The decline of 30053 may have been that of another change, which has since been fixed.

**The exact setup work alone is a trade too, and is not on main.** The late share of 30070 falls from 4.2% to 0.6%, of 30096 from 1.4% to 0, and of 188 from 3.4% to 1.2%.
But the tuning counts go from 34, 47, 44, 34 and 50 to 35, 47, 45, 30 and 50: `proportional` fails on 136 (a loss of 37% instead of 24%), 160, 162 and 163, which `TestRecordedWorkloads` rejects.

Real processes gave no usable figures: a quarter of the machine's CPU time was stolen, and the old and new code both refused over 70% of `demo` on 20 replicas.
