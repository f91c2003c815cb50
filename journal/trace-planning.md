# Planning from a trace

**Problem.** `vireo plan --trace` gave wrong fleets without a message, gave up on a bursty trace, and did not check its fleet on
most of the trace. All figures are simulated, on a shared 32-core machine; CPU times were taken while it was overloaded.

## Untidy input

One stage, 2,400 requests in two minutes, and the same requests spelled in other ways:

| the trace | replicas at 16da6b6 | now |
| --- | --- | --- |
| clean | 6 | 6 |
| `application/pdf`, `.pdf` | 2 | 6 |
| times of day across midnight | 13 | 6 |
| one row from a week earlier | 15 | 6, and a warning with its line |
| `1.80032E+09` | 11 | an error |
| whole minutes | 10 | an error, unless `--time-resolution` is given |
| Latin-1 names | 6, with two streams merged | an error |

- **Types.** An error for every unknown type would be safest, but a profile need not list a type whose factor is 1, and
  `vireo profile` did not list its most frequent type. It does now. An unknown type is a warning, and an error only if no type matches.
- **Midnight.** Putting each row on the day nearest to the row before handles several days, but shuffled rows then drift over
  many days and give a fleet that is too small. So only a gap of over 12 h counts as midnight, and an order that suggests more days is an error.
- **A stray row** diluted the mean rate, which is also the reserved rate. Shortening idle periods alone would have left the result
  dependent on the row, so such rows are left out too.
- **Generated variants** of three traces and a profile (218 files) found one more silent error: with decimal points in the time column,
  a deadline of `2.000` ms was read as 2 ms. A decimal mark now needs evidence in its own column.

The lower bound exceeded the answer for two reasons. Mean costs came from a log-normal fit, which a few empty files and one large one
inflate (a bound of 24 for a fleet of 4). And a trace that is shorter than its deadline can be worked off after its end (19 for 4). The bound now uses the requests themselves and
adds the deadline; for other workloads the search does not go below it.

## Bursts

The search stopped at eight times an estimate from the mean rate: 24 replicas for the `code` stream of the Azure LLM trace of 2023, whose peak
is 26 times its mean. The estimate now uses the highest load, with each request's work spread over half its deadline.

| search, on both streams of that trace with `--admit-all` | `deadline` | `tiers` | `silo` |
| --- | --- | --- | --- |
| the ten minutes around the highest load | 20 | 21 | 24 |
| the whole hour, with a margin of 1% on costs | 15 | 19 | 21 |
| the whole hour, with the margin below | 16 | | |

Ten minutes allow a sixth of the misses of the hour, so they overstate the fleet by a quarter. A trace of up to an hour is therefore searched
whole, although that costs several times as much: the simulator's timers take 5 ms of CPU per simulated second, even when it is idle.
A longer trace is searched around its peak, and only checked whole.

I considered, and did not build, searching the hardest windows while crediting the omitted requests as on time. For even traffic the
credit would excuse any number of misses, and capping it makes the baselines wrong in an unknown direction.

**A wrong guess.** Three seeds seemed enough for a trace, whose arrivals are fixed. The fleet of 15 then failed on 3 of 12 other seeds (98.86% at
worst), and 16 held on all 12. The mean speed of four replicas varies by more than the fixed margin of 1%. The margin is now two standard
errors of that mean, which leaves large fleets as they were.

Cutting a `rate_series` averaged each step with its neighbour, and so could halve a burst. The cut now has 16 steps for each of the original.

## Tuning by default

Tuning tried every parameter set at every failing size. It now bisects with the first set, and tries each other set once, just below the
best size so far. The search uses one seed, and then adds replicas until all hold. Two faults of the tuning showed on
[recorded costs](real-costs.md#a-recorded-workload): the limits of `tiers` put all deadlines of seconds into one tier, and no parameter set of `slack`
suited a stage without setup time (151 replicas, where a set found by hand held at 120).

## Columns and units

An access log's `bytes` is the size of the response. It was read as the document's, and planned a sixth of the fleet. Removing that one name would have left `size`, a `time` that is a
duration, and sizes in kilobytes. Requiring flags for every file would have broken the traces that follow the manual. So the header is now checked for rivals and for the marks of an
access log, and a missing unit is assumed only where the values fit it, with a warning. The word lists are a heuristic, so each command also prints the columns that it read.

## A chain that branches

The profiler dropped each sample that skipped. It now takes every sample along every route, and counts skips by type. The first profile of Poppler and Tesseract showed three more things:

- With a slow stage, only 8 samples were ever timed alone, although the first pass had run them all. Those times now count in the fit.
- `plan` found no fleet, and was right: one PDF of 5.8 MB takes `pdftotext` 11 s, and streams with deadlines of 4 and 8 s sent it.
- The noise that all stages share was capped by that of the noisiest stage, not the quietest. Two cheap stages gave Tesseract a sigma of 0.44, against 0.25 of its own. That, and a timeout of 30 s
  which the large PDF sometimes exceeded in the model, planned 18 replicas. With both corrected the plan has 10; the two were not measured apart.

Those 10 replicas held two real replays. At 20 times the rate, however, the plan had 120 replicas against 109 for a chain per team. The fit had found a padding of 0.15 in a few
batches of four, and one 20 MB image then made a batch of 64 cost minutes. Padding now needs a likelihood ratio of 16, and the plans fell to 7 and 72.

The 7 replicas did not hold: Tesseract took 2.44 s in the fleet and 2.07 s in the profile, and the plan had left its stage 8% idle. The earlier profile had 2.24 s. The profiler runs one replica,
without neighbours on its cores and without transfers. A measured profile now carries a `drift` of 0.2, which `plan` applies by default. That figure rests on this one chain and machine.

The 8 replicas of that plan missed in three replays during which other work overloaded the machine, and held the fourth, with every request on time.

Five later passes through the guide each drew new samples. The first ran on cores that other work kept 93% busy: Tesseract took 2.5 s, `extract` queued for 5 s, and the worst stream
had 75%. The other four had eight cores to themselves, and held with 6, 7, 9 and 9 replicas against 16, 17, 20 and 19 for a chain per team. `tiers` needed 7, 7, 10 and 8.

At 20 times the rate, the third profile planned **121 replicas against 90** for a chain per team. Admission refused 3% of the 60 s stream at 79% utilization, where `--admit-all` had
every request on time. After the changes to admission up to da4b356, which removed its surge term, the same inputs plan 81 against 91.

## Thousands of streams

I divided each stream of the reference into 100. The smallest then have a few dozen requests in a run, so one miss is over 1%. After 9 minutes the search had
failed at every size up to 2,595 replicas, and first held at 3,425. I had expected a cost per stream in the simulator, but a run takes 10.7 s of CPU against 10.1 s with 40 streams.

| option | result |
| --- | --- |
| tell the user to merge streams, as before | the message appears only if no fleet holds |
| a significance test per stream | not built: it needs a pooled test as well, or a fleet at 95% would pass |
| groups of 1,000 requests with one deadline and route | the last group of a class could still be tiny |
| the same, with the remainder in the last full group | 620 replicas, `tiers` 733. Chosen |

That plan took 16 minutes with about two cores, and 30 minutes of CPU. With eight cores it had not ended after 10 minutes, because each bisection is serial. At a twentieth of the
rate it takes 2 minutes, for 43 replicas. Simulating several sizes at once would be the next step.

## The time of a search

The search time follows the number of requests, not of streams. With 4,000 streams and the baselines, it takes 5.5 minutes of CPU time at 3,000 requests/s,
and 30 or more at 60,000, on an AMD EPYC. A search of long runs uses idle cores to simulate its next fleets ahead, which does not change the result. `--compare=` and a lower `--requests-per-run` shorten it.

A simulated hour takes about 17 s of CPU even at a low rate, and a plan needs about ten runs for each pool; `--compare=` plans only one.
