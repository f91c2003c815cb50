# The platform's costs in the simulator and the planner

**Problem.** The simulator's platform was free, and `plan` sized it by [formulas](platform-sizing.md) fitted to one release on one kind of VM. They knew no layout, so machines that host all
stages got twelve dispatchers too. Every change of the code made them more wrong, and nobody could refit them.

## Options

| option | verdict |
| --- | --- |
| refit the formulas per layout | Rejected. Messages per request vary with the rate, the cells and the deadlines, and a formula must repeat the lingering rules to follow that |
| time the cores inside the simulator | Rejected. A run would no longer be a function of its flags, and most of the CPU is in the kernel, TLS and the disk |
| microbenchmarks per message type | Rejected unmeasured. They miss the wake-ups and cold caches, which dominate below 10,000 requests/s |
| **count messages, items and bytes in the simulator, and regress real CPU on those counts** | Chosen. The production cores decide the counts, so only the prices are fitted |

Each role has four prices: per process, message, item and KiB. The fit is non-negative least squares on relative errors. The sizes of encoded items are constants in `sim/usage.go`, derived by hand from one run's channels.
The simulator's message counts at leaders are within 15% of the real ones, except for `throughput`, whose deadlines are short: 14 to 37% too many there, and twice as many at its single-stage dispatchers.

## Attempts

| attempt | result |
| --- | --- |
| 1. two dispatchers in every fitted case | Followers dispatched too, so the roles were mixed. The price of a dispatcher's message came out as 0, and log and dispatch were 12 to 31% too low on the cases left out |
| 2. a worker's items counted once per message | Machines were 25 to 50% too low. Each further stage of a batch now counts as a message |
| 3. seven dispatchers for single-stage cases, and **new cases to validate**, since the first had shaped the model | Below |
| 4 KiB at 7,500 requests/s | Three log nodes on one disk refused 9 to 40%. The case has a third of that rate |

The machine's load average was 70 to 240, with 8 cores reserved. Four runs of attempt 3 accepted under 98%, and were rejected and repeated. Equal cases differ by up to 25% between attempts 1 and 3, so errors below that say little.

```
                                                   case  fitted  requests/s  log, dispatch µs  gateway µs    worker µs      all µs         bytes
       reference-by30-256B-machine4-cells1-dispatchers2    true        2050         319 (-1%)   92 (+13%)    78 (-10%)   489 (+0%)    7078 (-9%)
        reference-by8-256B-machine8-cells1-dispatchers2    true        7671         130 (-2%)    40 (-9%)    37 (+19%)   207 (+0%)    6442 (-2%)
       reference-by2-256B-machine16-cells1-dispatchers2    true       30512         84 (-19%)   17 (-13%)    34 (-29%)  135 (-21%)    5955 (+6%)
        reference-by4-256B-machine8-cells3-dispatchers3    true       15247         166 (-4%)    34 (-1%)     37 (-5%)   236 (-4%)    6592 (-4%)
          reference-by4-256B-slots8-cells1-dispatchers7    true       15248         125 (+7%)    23 (-6%)    53 (+19%)   201 (+9%)   11723 (-1%)
         reference-by16-256B-slots1-cells1-dispatchers7    true        3803         288 (+2%)    65 (-4%)   141 (+18%)   494 (+6%)   12387 (-6%)
      reference-by24-4096B-machine8-cells1-dispatchers2    true        2537         461 (+4%)   107 (-6%)   102 (-21%)   671 (-2%)   76471 (-1%)
        reference-by30-8192B-slots4-cells1-dispatchers7    true        2050        1055 (-4%)   126 (+3%)    301 (+4%)  1481 (-2%)  280048 (+1%)
       throughput-by3-256B-machine8-cells1-dispatchers2    true       49935         52 (+11%)   11 (+13%)      8 (+3%)   72 (+10%)    6128 (+2%)
             wide-by5-256B-machine4-cells2-dispatchers2    true       12214         140 (-1%)    33 (+2%)    64 (-28%)   236 (-8%)    6459 (-2%)
           recorded-by1-256B-slots1-cells1-dispatchers0   false        1382        388 (+16%)   97 (+28%)  246 (+191%)  731 (+77%)   11291 (-9%)
  low-batch-gain-by2-256B-machine16-cells1-dispatchers0   false       10208         95 (+12%)    28 (+6%)    27 (+14%)  151 (+11%)    6384 (-1%)
           large-by8-256B-machine16-cells2-dispatchers0   false       38737          80 (-3%)    16 (-1%)    26 (-10%)   121 (-4%)    6349 (-1%)
           aligned-by1-256B-slots16-cells1-dispatchers0   false       18012         105 (+1%)    22 (-9%)     48 (-5%)   174 (-2%)   10237 (+1%)
            routes-by8-1024B-slots8-cells2-dispatchers4   false        7671        241 (+16%)    50 (-0%)    72 (+12%)  362 (+13%)   32712 (-1%)
           noisy-by4-2048B-machine8-cells1-dispatchers0   false        5105        236 (+10%)   69 (-17%)     65 (-6%)   369 (+2%)   38603 (-0%)
```

**What is wrong.** The price per process stands for wake-ups, which saturate with the rate. It overcharges idle processes (`recorded`), and the reference at 30,000 requests/s comes out 21% too low. A follower's message has the price 0, because entries come at an almost constant rate.

**Not fitted.** The loop shares come from one CPU profile at 15,000 requests/s: 44% for the leader, and 58 and 77% for two dispatchers. The factor 1.7 for shared VMs is from 6f4d295 with eight cells and 18 dispatchers: about 69 cores at 60,000 requests/s there, against 3.9 × 175 µs on one machine. This release has not been measured on VMs.

## Sizing

`plan` simulates five seconds of one partition, adds nodes in each role that is over a limit, and repeats, since messages grow with the nodes.
The old default of 60 MB/s per machine was a property of tunnelled VMs, and alone forced four cells. It now comes only with `--delays shared`.

One run of a fifth of `large` takes 21 s of CPU on machines and 36 s with single stages, and a search has about a dozen in sequence. So the bisection now simulates the next three steps of both branches on idle cores.
It splits those fleets before it knows the results, whatever the number of cores, which keeps a plan repeatable. Simulating a smaller partition was rejected: it pools less, and would add replicas.

**Five minutes for `large` on 32 cores are not shown.** Its plan took 24 minutes, and 39 of CPU time, at a load average of 130 to 230 on 16 cores. The search of machines had about five runs in sequence, which would be two minutes
on idle cores. That of single stages tried 14 or more fleets in about nine rounds, or five to six minutes, mostly to improve the split. The baselines were not run. The next step would be to try several splits at once.

The busiest log node of the reference uses about one core in the model, which is the step from machines of two cores to four. So the advice can differ by 12 cores a partition between plans that are nearly equal.

## A second calibration

At 602d3f38, `vireo bench calibrate` took 184 s on a quiet 32-core AMD EPYC VM, with all of its cores available. The cases that it left out had errors of 0 to +21% in total CPU, and `recorded` +45%.

| role | cores per process | µs per message | per item | per KiB |
| --- | --- | --- | --- | --- |
| leader | 0.173 | 42.0 | 2.41 | 1.35 |
| follower | 0.138 | 9.4 | 2.35 | 2.31 |
| dispatcher | 0.004 | 57.5 | 0.52 | 1.12 |
| gateway | 0.075 | 12.6 | 2.87 | 1.26 |
| worker | 0.007 | 62.0 | 0 | 1.21 |

**Not adopted.** It was meant to record the latest speed work, but every case took 9 to 84% more CPU than on the 8 Xeon cores, so it shows the other machine instead. The factor for shared VMs and the published plans refer to the built-in costs.
The planner's tests pass with either set; the simulator's were not run with this one. On such a machine the built-in costs are thus too low by about a quarter.
