# The simulator's model of the platform

**Problem.** The scheduler is tuned in the simulator, so whatever the simulator leaves out, the scheduler is not prepared for.

## Delays

The first defaults came from an idle machine: round trips of 0.4 ms, commits of 2 ms. The reference then held at 640 replicas
with 99.5% in the worst stream. The first real run of that fleet, on a busy machine, had 26% in the worst stream: 30,000 requests
stood at the first stage, its mean batch was 8.6, and the later stages were a third idle.

The same run with `--round-trip 2ms --commit-delay 6ms --jitter 0.8 --batch-overhead 400us` showed the same picture: a mean
batch of 7.0 at the first stage, and 155 replicas idle. So the fault was in the scheduler, which shrank its batches when late,
and it could be fixed in the simulator. The defaults were raised so that it is tuned under such delays.

**A wrong model.** Each message drew its own log-normal delay, and a link kept its messages in order. A busy link therefore always
waited for the slowest of its recent draws, and was far slower than its stated median. With the raised defaults no baseline held at any
size up to 6,432 replicas. A link now keeps each draw for twice its median. With that, and with the baselines allowing for
platform delays, `slack` held at 800.

## Calibration

At commit 0740c94 the real cluster, on an otherwise idle 32-core machine, held the reference at 660 replicas and not at 630.
The worst stream in the simulator, at that commit, over 30 s:

| round trip, commit, jitter, batch overhead | 630 | 660 |
| --- | --- | --- |
| 0.4 ms, 1.5 ms, 0.6, 0.2 ms | 99.48% | 99.48% |
| 0.6 ms, 2 ms, 0.7, 0.3 ms | 98.96% | 99.27% |
| 1 ms, 3 ms, 0.7, 0.3 ms (the default then) | 88.60% | 99.23% |

The last two rows agree with the cluster. The slower one became the default, because a plan should err on the safe side.

The delays were later measured directly, at 660 replicas on a quiet host, and those are the defaults since commit c7e300f:

| p50, p90, p99, p99.9 in ms | measured | model |
| --- | --- | --- |
| a batch and its result in transit | 0.55, 1.15, 8, 13 | two hops of 0.275 with a jitter of 0.7 |
| a commit | 2.3, 3.5, 11, 17 | 2.2, 5.4, 11.2, 19.1 |

A log-normal hop has too light a tail. The measured one came from pauses of the leader, which `--max-pause` now models by itself.
Each random process also has its own generator. Before, any change of policy redrew the slow commits, which decide a short run.

## Speed

A request of the reference costs about 12 µs of CPU, so one core simulates it at about 1.4 times real time. A little over half
is the scheduler and the predictor; the rest is mostly cache misses on requests, and `math.Exp` in the cost model.

Gathering a batch's requests in a loop of its own, to overlap those misses, and moving the hot fields together made no
measurable difference (6.7 and 7.9 s before, 7.0 and 6.9 s after, for 10 simulated seconds) and was dropped. Searches are
shortened instead: seeds and cells run in parallel, and a run stops as soon as it can no longer hold.

A second attempt prefetched a batch's requests with loads that do not depend on each other, and asked for huge pages. In one side-by-side run of
15 simulated seconds on a loaded machine, CPU time went from 13.5 s to 12.0 s with the prefetching and the new budgets, and to 11.5 s with huge pages.
The profile is flat after that: about a fifth is those misses, and no other function has over 5%. Several times real time would take
a simulator that does not run the production scheduler once per request and stage.

## Measured again with dispatchers

The simulator, the scheduler and admission were all rewritten, so [the figures](earlier-figures.md#simulator) were measured again at 5df5b99.
The reference needs 606 replicas on fresh seeds, against 604 on others before: no gain. At 603, one run had a stream at 97.09% when it was stopped.
A simulated second now takes about 1.5 s of CPU at a load average over 100; the figures under Speed predate the dispatchers.

- The baselines fail abruptly: `slack` has 99.49% at 763 replicas and 92.36% at 759. We suspected admission. With `--admit-all` and the same
  parameters it needed 777, so admission is not the cause. The other baselines were not checked.
- On `recorded`, `slack` needs 188 replicas with its default parameters and 118 with `margin=0.15,floor=3,reference=2`. At 130 with the defaults,
  `scan` is saturated while `extract` is half idle. The four policies measured now hold it with admission.
- Not measured again, and removed from the documents: `large`, the planner's default recommendation (653), the sweep of delays and cells, pauses and
  congestion, fixed batch sizes, and the 20 generated workloads, which are all in `git show 16da6b6:docs/performance.md`; and `fifo` and `silo` on
  `recorded` (172 and 180 at 1477adf, without admission).

## Slow periods per host

**Problem.** With independent jitter all hosts are alike, so the simulator preferred one shard per stage where machines preferred two, and `plan` gave fleets that machines did not hold.

The [traces](request-path.md) survive as quantiles of single trips, and as the replay of 36 hosts' delays. A separate Monte Carlo program repeated that replay on modelled hosts, and a random
search fitted six parameters to 14 figures, for slow shares of 5 to 25%. The periods' length of 50 to 500 ms was taken from the traced episodes, not fitted.

| ms | recorded | independent jitter of 0.69 | slow for 10% of the time | 15% |
| --- | --- | --- | --- | --- |
| one trip: p1, p50, p99, p99.9 | 0.56, 1.16, 5.7, 12.8 | 0.23, 1.16, 5.8, 9.9 | 0.54, 1.16, 6.2, 13.1 | 0.56, 1.17, 6.0, 11.8 |
| twelve trips: p50, p99, share above 40 | 19.6, 38.7, 0.78% | 18.6, 26.0, 0 | 19.6, 38.9, 0.84% | 19.5, 38.6, 0.83% |
| the same by the better of two shards | 17.1, 27.5, 0.08% | 18.6, 26.2, 0 | 17.5, 25.8, 0.02% | 17.6, 26.2, 0.04% |
| above 40, if the choice lags by 500 ms | 0.24% | 0 | 0.40% | 0.75% |

Shares of 10 to 25% fit about equally, so 12% is a choice. The replayed runs needed a round trip 1.3 times as long as the single trips did. The reference's worst stream, on three or four seeds of 8 s:

| round trip, commit | 800 | fused at 750 | machines that it resembles |
| --- | --- | --- | --- |
| 2.1, 3.5 ms (`--delays shared`, before [its calibration](simulator-calibration.md)) | 97.8 to 99.9% | 98.4 to 99.9% | steal of 5 to 7: 98.7 to 99.4%, and 99.5% fused |
| 2.6, 3.8 ms | 95.7 to 99.2% | 98.2 to 99.8% | |
| 3.6, 6 ms | 84 to 89% | 95 to 98% | steal of 9 to 10: 90.5% and 94.9% |
| 4.4, 9 ms | 39 to 54% | 88 to 91% | steal of 10 to 18: 55 to 64%, and 65 to 87% |

The last two rows' delays were chosen to resemble those runs, so they validate nothing. In this table a slow host still lengthened the whole commit. That made a leader's tail longer than the recorded one,
so it now lengthens only the commit's round trip.

**Measured delays.** Each leader keeps histograms of its commits and of its probes' round trips, which needs no new message. `--delays FILE` fits the model to their quantiles. With equal weights for p10 to p99,
a simulated jitter of 0.25 and share of 0.12 came back as 0.4 and 0.04, because 20 s hold few slow periods. With more weight on the lower quantiles both came back exactly, the round trip within 3%, and the commit within 11%.

One check on a real cluster was a tenth of the reference on 90 replicas, on eight overloaded cores. Its worst stream had 87.0%. The default delays predict 99.96%, and the measured ones 74.6%.

Two runs of the reference on separate machines, with burning workers and 29 cores of steal, err the other way. The simulator ran four seeds with each run's status, 2% higher costs and 0.6 ms per batch.

| run | fitted round trip, commit, jitter, spread, share | measured: worst stream, median | simulated |
| --- | --- | --- | --- |
| 800 replicas, six cells, 18 dispatchers | 3.7 ms, 2.9 ms, 0.45, 0.35, 0.04 | 83.6%, 137 ms | 95.9 to 98.7%, 128 to 130 ms |
| fused at 750, eight cells, six dispatchers | 3.3 ms, 3.2 ms, 0.55, 0.29, 0.22 | 83.9%, 130 ms | 92.8 to 95.7%, 118 to 123 ms |

The verdict is right in all three, and the spread is that of the traces, but the missing 10 ms are not explained. Seven of those 14 leaders had led for under 8 s. The simulator has no transfers, and a status lacks the delays
that ended the previous term. The trips to workers and gateways are not measured either. No constant was adjusted to these two runs.

**Speed.** The reference's profile is still flat. At ten times its rate, with 54 hosts, 39% of a short run went into merging each worker's directories. Merging equal ones once cut the start from 70 s to 44 s.
The rest of it comes from linking every worker to every host, which real workers do not do.

**Scale.** [Ten times the reference](earlier-figures.md#planned-deployments) holds. So do 80,000 requests/s with a deadline of 150 ms, on 3,000 replicas that are 70% idle: 99.96% or more on four seeds of 2 s.
With `--delays shared`, six cells and twelve dispatchers, three seeds of 4 s had 98.97%, 99.89% and 99.97%.

## On very busy hosts

The simulator is optimistic there, even with their measured delays. In two runs whose worst stream had 84% on time, it gave 93 to 98.7%, and medians that were about 10 ms too low.
The default delays were measured on one otherwise idle 32-core machine at 60,000 requests/s. A loaded one is closer to `--round-trip 1ms --commit-delay 3ms`.
