# The checkpoint's legs on shared VMs

**Question, written before the machines were borrowed.** Where does a 150 ms request of `reference` spend its time on shared VMs today, leg by leg, above all between the end of `redact` and the start of `index`?
One machine cannot say, since its processes all stall together and its packets cost a tenth as much. The simulator holds at 720 slots, where the VMs never have.

The plan is four traced runs on 720 sleeping slots and 78 platform cores, alternating 2752578e and cc425922 on two new seeds, for at most 30 core-hours.
A trace of one request in 64 does not show who shares a batch, so a fifth run lists the members of each batch and each entry.

## The ablation that led here

Its question was how much of the worst stream's miss at 720 slots is admission's own refusals, and how much taking the checkpoint off the path could gain.
2752578e ran in the layout below, on other VMs, with the seeds 62001 to 62003 and the four variants in another order for each. No run is left out, and none violated a safety rule; the last stage's effects were not checked. It used 47 core-hours.

| variant | worst stream on time | refused | 150 ms streams: median | p99 | all requests: median outside queues and handlers | platform cores stolen |
| --- | --- | --- | --- | --- | --- | --- |
| as it is | 94.7, 98.6, 89.6% | 0.04, 0, 1.1% | 123, 120, 126 ms | 162, 149, 258 ms | 41, 40, 47 ms | 6, 6, 13 |
| no refusals | 95.4, 88.2, 97.9% | 0 | 120, 128, 118 ms | 165, 181, 154 ms | 41, 45, 38 ms | 4, 7, 7 |
| no checkpoint | **99.8, 99.7, 99.7%** | 0 | 106, 107, 103 ms | 137, 137, 136 ms | 20, 24, 22 ms | 4, 6, 8 |
| neither | 98.4, **99.1, 99.1%** | 0 | 110, 108, 107 ms | 149, 143, 142 ms | 27, 25, 23 ms | 7, 6, 7 |

**With the checkpoint, 720 slots held no run of six. Without it, they held five of six.** Admission made no difference on these quiet hosts; the test says nothing about [busy ones](machines-on-vms.md), which refused 4 to 22%.
*No refusals* is a patched build that admits everything; all runs used that build, with the patch off where it does not apply. *No checkpoint* makes `index` transactional. That is an upper bound and not a design:
it removes the commit, the trips around it, the second queue and the call to the index service together, and lets a batch span all six stages. The first such run covers three of the four load generators.

## The runs

72 shared VMs, as they came: 12 log nodes of 4 cores in four cells, six dispatchers and four gateways of 3, and 90 machines of 8 sleeping slots on 45 VMs of 2 cores. Four load generators have 6 cores each.
Each run has 16 s after 8 s and is traced. They are in order, none is left out, and the set used **22 core-hours**. None violated a safety rule, with the last stage's effects checked: 4.3 million effects of all stages in each.
The columns up to *ms* are [as before](machines-on-vms.md). *Outside* is the median of a 150 ms request outside its handlers. Traffic passes through tunnels on the VMs' own cores, and speeds vary between VMs.

| build, seed | worst | tight | all | refused | ms | outside | platform cores: used, stolen | steal: workers, worst load generator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2752578e, 71101 | 94.01 | 96.33 | 98.72 | 0.16 | 119, 182 | 31.7 | 20.1, 5.6 | 6%, 27% |
| cc425922, 71101 | 96.71 | 98.50 | 99.52 | 0.03 | 117, 155 | 30.4 | 20.5, 6.4 | 5%, 20% |
| 2752578e, 71102 | 99.78 | 99.88 | 99.96 | 0.00 | 113, 139 | 27.7 | 19.2, 4.7 | 4%, 8% |
| cc425922, 71102 | 91.17 | 95.60 | 98.58 | 0.25 | 116, 188 | 31.0 | 20.9, 7.4 | 3%, 45% |
| cc425922 with members listed, 71103 | 99.21 | 99.45 | 99.79 | 0.00 | 116, 147 | 31.1 | 20.1, 7.9 | 5%, 16% |

Two runs of five hold, the first to do so at 720 slots with the checkpoint. Steal differs within each pair, so they show no difference between the builds.

## Where the time goes

The two runs of cc425922 together: 8,068 sampled requests of 150 ms, of which 200 were late. Times are in milliseconds. The limits are [counted as before](time-on-vms.md): a request alone, trips of 0.5 ms and syncs of 0.4.

| | limit | median | p90 | p99 | last | mean of the late |
| --- | --- | --- | --- | --- | --- | --- |
| **until the client has the result** | 65 | 116 | 135 | 167 | 300 | 175 |
| outside the handlers | 8 | 30.7 | 45 | 84 | 186 | 81 |
| computing in six handlers | 57 | 85 | 98 | 113 | 221 | 94 |
| computing in the platform, and waits for its loops | 0.3 | 0.4 | 1.2 | 5.0 | 26.1 | 2.2 |
| sending: 12 to 14 legs, with both commits | 7 | 20.1 | 30.9 | 65 | 155 | 58 |
| on disk: two syncs | 0.8 | 0.9 | 1.5 | 3.0 | 6.7 | 1.2 |
| waiting to share a message or an entry | 0 | 5.9 | 9.2 | 12.6 | 33.6 | 5.5 |
| waiting for a slot | 0 | 1.6 | 7.0 | 24.0 | 132 | 14.3 |

The median is 1.8 times its limit, and 3.8 times outside the handlers. Those 31 ms lie before `decode`, at the checkpoint and after `index`, with medians of 8.7, 11.1 and 9.5. 2752578e has 8.2, 10.8 and 9.5.

### Until `decode` starts

| leg | median | p90 | p99 | mean of the late |
| --- | --- | --- | --- | --- |
| client > gateway | 2.2 | 4.5 | 21.9 | 10.5 |
| gateway: outbox | 0.2 | 1.0 | 1.7 | 0.3 |
| gateway > leader | 0.9 | 1.9 | 4.5 | 2.4 |
| leader: lookup, loop | 0.1 | 0.2 | 0.9 | 0.3 |
| work outbox | 1.1 | 2.1 | 2.6 | 1.1 |
| work > dispatcher | 1.2 | 2.8 | 6.0 | 2.3 |
| dispatcher: loop | 0.0 | 0.6 | 4.0 | 1.1 |
| dispatcher: queue | 0.3 | 2.8 | 16.3 | 4.2 |
| dispatcher > worker | 1.1 | 2.2 | 4.9 | 1.8 |
| worker: queue | 0.0 | 0.0 | 5.0 | 0.8 |
| **together** | 8.7 | 16.0 | 39.3 | 25.5 |

The first leg includes the load generator's own lag.

### The first five stages, in one batch

| leg | median | p90 | p99 | mean of the late |
| --- | --- | --- | --- | --- |
| stage decode | 8.3 | 9.9 | 11.7 | 9.2 |
| stage scan | 13.9 | 16.1 | 18.7 | 15.0 |
| stage extract | 12.8 | 15.7 | 19.7 | 14.1 |
| stage classify | 17.9 | 20.2 | 22.8 | 18.8 |
| stage redact | 11.2 | 13.3 | 15.8 | 11.8 |
| **together** | 64.4 | 73.9 | 88.7 | 68.9 |

### The checkpoint: from the end of `redact` to the start of `index`

| leg | median | p90 | p99 | mean of the late |
| --- | --- | --- | --- | --- |
| worker: result | 0.0 | 0.1 | 0.1 | 0.0 |
| worker > dispatcher, for 66% | 0.9 | 2.0 | 4.9 | 0.6 |
| report outbox | 0.8 | 3.5 | 5.5 | 1.0 |
| report > leader | 1.1 | 2.2 | 4.8 | 2.7 |
| leader: loop | 0.0 | 0.2 | 0.9 | 0.3 |
| leader: open entry | 0.8 | 1.4 | 2.1 | 0.7 |
| commit: write, sync | 0.5 | 0.8 | 1.7 | 0.6 |
| commit: replication | 2.2 | 4.3 | 9.2 | 4.7 |
| work outbox | 0.1 | 0.5 | 1.2 | 0.4 |
| work > dispatcher | 1.1 | 2.2 | 4.6 | 2.3 |
| dispatcher: loop | 0.0 | 0.1 | 0.5 | 0.1 |
| dispatcher: queue | 0.5 | 3.2 | 10.1 | 7.6 |
| dispatcher > worker | 1.0 | 1.7 | 4.8 | 1.6 |
| worker: queue | 0.0 | 0.3 | 2.6 | 0.2 |
| **together** | 11.1 | 16.8 | 30.7 | 23.9 |
| until the leader has the report | 3.3 | 6.5 | 12.3 | 4.3 |
| in the cell | 3.6 | 6.1 | 11.5 | 6.3 |
| from the commit to `index` | 3.4 | 7.0 | 15.9 | 13.2 |

Its limit is 2.4 ms: a trip to the leader, the commit's round trip and sync, and a trip back. At today's medians, those take 4.8 ms.

### `index`, and the reply

| leg | median | p90 | p99 | mean of the late |
| --- | --- | --- | --- | --- |
| stage index | 20.2 | 25.3 | 31.6 | 25.3 |
| worker: result | 0.0 | 0.1 | 0.1 | 0.0 |
| worker > dispatcher, for 41% | 0.0 | 1.3 | 3.3 | 0.7 |
| report outbox | 0.0 | 2.4 | 4.0 | 0.6 |
| report > leader | 1.0 | 1.8 | 4.0 | 2.1 |
| leader: loop | 0.0 | 0.2 | 0.8 | 0.3 |
| leader: open entry | 0.8 | 1.5 | 2.0 | 0.6 |
| commit: write, sync | 0.4 | 0.7 | 1.7 | 0.6 |
| commit: replication | 2.2 | 4.3 | 9.2 | 4.6 |
| leader: reply outbox | 0.1 | 0.3 | 0.9 | 0.2 |
| leader > gateway | 0.9 | 1.9 | 4.8 | 2.0 |
| gateway: reply queue | 0.5 | 1.8 | 2.6 | 0.6 |
| gateway > client | 1.2 | 4.1 | 29.7 | 19.1 |
| **together, after `index`** | 9.5 | 15.8 | 39.5 | 31.5 |

The tables omit the wait for a hedge, which was the worst leg of five late requests.

### What the machines did

In percent of their cores' time. *Sending* is busy time outside the product's processes, mostly the tunnel. The counters leave up to 6% unassigned. The workers sleep.

| role | computing | sending | on disk | waiting for the host: mean, and the worst machine | idle |
| --- | --- | --- | --- | --- | --- |
| log nodes | 14 | 11 | 2 | 10, 41 | 62 |
| dispatchers | 13 | 16 | 0 | 6, 12 | 64 |
| gateways | 12 | 17 | 0 | 8, 36 | 58 |
| load generators | 13 | 3 | 0 | 11, 45 | 68 |

### Why the last were last

| worst leg of the 200 late requests | count |
| --- | --- |
| between a load generator and a gateway | 87 |
| a dispatcher's queue or loop, a hedge, or a worker's queue | 38 |
| a handler | 30 |
| a commit's replication | 25 |
| other messages and outboxes | 20 |

**Most misses of the two worst runs came from one load generator's host.** It withheld up to 4 of 6 cores for seconds. That generator had 88 of 132 late requests in the first run, and 97 of 134 in the fourth; the other three had 1.5 and 1.2% late.
A shorter checkpoint gives margin against such stalls, but they last 45 to 60 ms. In the second run, 42 of 66 came from one second, with commits of 13 ms in a cell whose leader then changed.

## Batches and reports

The fifth run listed every batch with a 150 ms request, one in eight of the others, and each entry's checkpoints. That patch was not kept. Figures are means unless they say otherwise.

| batches with a 150 ms request | at the end of `redact` | `index` |
| --- | --- | --- |
| per second, and the slots that they occupy | 2,864, 182 | 1,600, 32 |
| requests: mean, median, p90 | 6.1, 6, 8 | 12.6, 12, 18 |
| with requests of one, two, three and four cells | 44, 39, 15, 3% | 28, 37, 26, 9% |
| their requests with a deadline of 150 ms, 200, 250 to 300, and more | 94, 4, 2, 0% | 82, 10, 6, 3% |
| with any other deadline | 17% | 42% |
| requests in the other batches | 27 | 48 |

- **Wrong guess: that a tight batch needs the slowest of four cells.** It has 1.8 cells. If its 150 ms requests are of several, as in half the batches, their commits are 2.5 ms apart at the median, 6.7 at p90 and 15 at p99.
  Waiting for the last of them would cost a request 1.1 ms on average, 3.8 at p90 and 9.8 at p99. Today none waits: they go on separately, to 2.2 batches of `index`.
- **A batch of `index` is twice as large as one of `redact`.** Keeping the tight batches as they are would add 1,260 setups of 11 ms a second, or 14 slots. By the cost curve, it would also make them about 4 ms shorter.
- **Every sampled tight request has two spans,** `decode` to `redact` and `index`, so two visits to a dispatcher's queue. Under 1% had a further copy.
- **A third of the checkpoints' reports reach the leader directly:** 32, 34, 8, 35 and 31% in the five runs, and 34 to 59% of the completions'. A direct one takes 1.1 ms at the median, and the others 4.5.
  The whole checkpoint then takes 8.8 ms instead of 12.1.

## 2. Which path of the checkpoint is shortest?

**Question, written before the machines were borrowed.** Two prototypes remove the same legs. In one the slot waits for its checkpoint, and runs `index` itself. In the other each leader's process
dispatches its own cell, so there are no dispatchers. The simulator ranks them differently for each setting of its delays, and one machine has no delay for a packet. Which has the better worst stream, alone and together?

20d2601d on new VMs with an older processor: 720 slots, 14 s after 7 s, in this order. The rows without dispatchers have 60 platform cores. No run violated a safety rule, with the last stage's effects checked. The set used 23 core-hours.

| run | worst | tight | all | refused | ms | outside | platform cores: used, stolen | steal: workers, worst load generator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| as before, 71201 | 77.73 | 91.25 | 91.89 | 7.03 | 123, 182 | 37.0 | 27.3, 8.9 | 5%, 27% |
| the slot waits | 91.99 | 93.10 | 97.62 | 0.00 | 124, 180 | 23.7* | 26.0, 4.2 | 5%, 21% |
| leaders dispatch | 78.64 | 86.41 | 95.48 | 0.79 | 125, 240 | 35.0 | 20.3, 2.9 | 2%, 4% |
| both | 77.71 | 82.37 | 93.41 | 1.76 | 125, 578 | 21.9* | 21.9, 3.2 | 2%, 29% |
| both, 71202 | 88.29 | 96.19 | 98.23 | 0.76 | 117, 166 | 20.8* | 21.7, 5.1 | 3%, 32% |
| leaders dispatch | 72.35 | 79.94 | 91.03 | 2.11 | 128, 670 | 42.6 | 20.5, 4.3 | 2%, 37% |
| the slot waits | 93.60 | 94.98 | 98.33 | 0.00 | 128, 169 | 27.5* | 26.2, 4.8 | 4%, 20% |
| as before | 99.60 | 99.73 | 99.92 | 0.00 | 114, 140 | 29.6 | 24.5, 2.1 | 4%, 5% |

\* The trace counts the slot's wait, about 7 to 10 ms, as a part of `index`. With it, these are no shorter.

**Neither wins;** [the decision](checkpoint-path.md) has the legs. The first run began with three elections, and its refusals are KN59's.

## 3. Which lingers are worth their packets?

**Question, written before the machines were borrowed.** A shorter linger adds packets, and those lengthen every trip through the same machine, which neither the simulator nor one machine shows.
Every process switches among nine variants each 1.7 s, by the wall clock, so that all meet the same hosts. Which shorten a tight request's time outside its handlers?

Two runs of 62 s on busy hosts, for 18 core-hours. **Our time slots were too short:** one of the four load generators did not finish its check in the first run, and so missed the second, which had three quarters of the load.
The last stage's effects were not checked in either. The figures of a whole run mix the variants.

| run | worst | tight | all | refused | ms | outside | platform cores: used, stolen | steal: workers, worst load generator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 71301 | 74.66 | 77.14 | 90.61 | 5.45 | 129, 262 | 43.4 | 24.6, 14.2 | 15%, 39% |
| 71302 | 97.85 | 98.14 | 99.11 | 0.40 | 110, 160 | 35.4 | 21.5, 11.9 | 13%, 30% |

The median outside the handlers, of about 1,100 requests in four periods each. The medians of single periods are 34 to 63 ms in the first run.

| variant for 150 ms requests | 71301 | 71302 |
| --- | --- | --- |
| none | 43.1 | 36.0 |
| every report goes straight to the leader | 40.9 | **31.4** |
| none does, and the shard's reports do not linger | 42.9 | 35.9 |
| the leader's work does not linger | 41.4 | 36.9 |
| a quarter of the lingers between client and gateway | 41.6 | 35.8 |
| entries every 0.75 ms | 42.7 | 37.7 |
| entries 1.75 times as far apart | 45.2 | 36.8 |
| pings three times as far apart | 50.1 | 38.6 |
| direct reports, work, client and pings together | 43.1 | **29.5** |

A leader's machine sent about 6,700 packets and 54 MB a second: 32 MB to its followers, 16 to dispatchers and 6 to gateways. 1,900 of the packets were TCP's acknowledgements to workers.
The tunnel carried that in 54,000 segments. Its two threads took 0.4 and 0.3 of a core, beside 1.0 for the log node.

## 4. Does anything add to the direct reports?

**Question, written before the machines were borrowed.** The hosts of the third set were too busy to resolve a millisecond, and only direct reports stood out. Which other variant gains beside them?

Four runs of 33 s after 9 s on quieter hosts, with six variants and periods of 1.1 s, for 21 core-hours. *Direct* is now the rule that was kept, with twice the range of slack. No run violated a safety rule, with the last stage's effects checked.

| run | worst | tight | all | refused | ms | outside | platform cores: used, stolen | steal: workers, worst load generator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 71401 | 94.54 | 96.33 | 98.87 | 0.40 | 114, 170 | 26.0 | 21.9, 8.5 | 6%, 31% |
| 71402 | 98.95 | 99.23 | 99.74 | 0.00 | 111, 147 | 24.5 | 20.2, 5.7 | 4%, 18% |
| 71403 | 96.91 | 97.61 | 99.05 | 0.20 | 113, 162 | 25.7 | 20.6, 5.5 | 5%, 47% |
| 71404 | 87.30 | 89.90 | 94.16 | 4.57 | 113, 224 | 25.7 | 21.4, 6.1 | 5%, 24% |

| median outside the handlers | 71401 | 71402 | 71403 | 71404 | mean |
| --- | --- | --- | --- | --- | --- |
| no variant | 29.6 | 28.7 | 32.0 | 30.5 | 30.2 |
| direct | 26.7 | 23.8 | 25.5 | 25.6 | 25.4 |
| direct, and shorter lingers at the client and its gateway | 25.4 | 23.2 | 24.3 | 23.9 | 24.2 |
| **direct, and no linger of the leader's work** | 24.8 | 23.9 | 23.3 | 24.6 | 24.2 |
| direct, and fewer pings | 25.3 | 25.0 | 25.2 | 25.1 | 25.2 |
| all four | 23.8 | 23.4 | 24.8 | 24.6 | 24.2 |

In the three worse runs, two thirds to four fifths of the slowest requests had their worst leg in the queue or the handler of `index`. The index service's machine lost 1.1 to 1.3 cores to steal in those, and 0.3 in the other.

## 5. What is left with the direct reports?

**Question, written before the machines were borrowed.** 688 sleeping slots have about the capacity of 721 that burn. Does e186d71c hold there, beside 2752578e, and what makes its requests late if the
load generators and the index service, which are not the product, get the quietest of their VMs?

It does not, on the busiest hosts of these sets, but it wins each pair. 16 s after 10 s, for 29 core-hours. No run violated a safety rule, with the last stage's effects checked.

| run | worst | tight | all | refused | ms | outside | platform cores: used, stolen | steal: workers, worst load generator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| e186d71c, 71501 | 86.37 | 90.57 | 96.77 | 0.36 | 133, 191 | 39.3 | 25.0, 12.7 | 14%, 10% |
| 2752578e | 68.51 | 77.86 | 89.24 | 7.04 | 129, 349 | 41.1 | 23.4, 12.5 | 12%, 45% |
| 2752578e, 71502 | 69.86 | 73.50 | 83.21 | 11.97 | 133, 540 | 44.0 | 24.1, 15.4 | 15%, 59% |
| e186d71c | 74.89 | 81.46 | 91.22 | 3.99 | 135, 257 | 40.5 | 24.7, 12.1 | 16%, 57% |
| e186d71c, 71503 | 72.09 | 79.46 | 91.80 | 2.38 | 136, 237 | 46.3 | 24.1, 11.6 | 16%, 45% |
| 2752578e | 64.01 | 69.82 | 86.59 | 6.48 | 137, 255 | 52.3 | 24.1, 13.9 | 16%, 54% |

**Wrong guess, again:** we chose the five quietest of ten VMs with a probe of 10 s, and a minute later they were as busy as the others. In the first run, a commit's replication was the worst leg of a third of the late requests.

## 6. Do 799 cores hold with burning workers?

**Question, written before the machines were borrowed.** Do 721 slots that burn their CPU and 78 platform cores hold on three new seeds, beside 2752578e? And do the [two changes to the scheduler](idle-slots.md),
whose gain in the simulator is near its noise, help or hurt there? Sleeping workers do not meet their hosts' steal, so only these runs answer the goal.

**They hold one seed of three, so the goal is missed and K16 stays open.** 103 worker VMs have 8 cores each, so 103 spare cores that are not counted. The load generators and the index service have 8 cores, and all VMs are as they came.
16 s after 10 s, in this order, for 157 core-hours. No run violated a safety rule, with 4.7 million effects of all stages checked in each. f605f059 has the direct reports and KN59's fixes, and c2b6c98d also the scheduler's changes.

| run | worst | tight | all | refused | ms | outside | platform cores: used, stolen | steal: workers, worst load generator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c2b6c98d, 4 s to warm the VMs, 71600 | 95.90 | 97.34 | 98.95 | 0.00 | 124, 162 | | 23.3, 8.7 | 4%, 19% |
| c2b6c98d, 71601 | 93.06 | 94.82 | 98.06 | 0.00 | 125, 188 | 33.8 | 21.7, 6.7 | 4%, 28% |
| 2752578e | 96.01 | 96.57 | 98.56 | 0.00 | 127, 177 | 31.4 | 20.4, 7.9 | 5%, 6% |
| f605f059 | 96.38 | 97.53 | 98.89 | 0.01 | 123, 176 | 27.1 | 22.1, 5.3 | 5%, 19% |
| 2752578e, 71602 | 95.32 | 96.18 | 98.56 | 0.01 | 124, 180 | 30.9 | 20.2, 8.0 | 3%, 19% |
| f605f059 | 97.85 | 98.22 | 99.13 | 0.00 | 121, 158 | 25.8 | 20.8, 4.2 | 4%, 41% |
| c2b6c98d | 97.16 | 97.76 | 99.04 | 0.00 | 118, 166 | 27.0 | 21.5, 6.2 | 4%, 8% |
| f605f059, 71603 | 97.70 | 98.34 | 99.37 | 0.00 | 118, 160 | 26.5 | 21.1, 6.1 | 3%, 7% |
| c2b6c98d | **99.21** | 99.35 | 99.72 | 0.00 | 114, 148 | 27.2 | 21.8, 8.6 | 3%, 5% |
| 2752578e | 96.90 | 97.99 | 99.21 | 0.00 | 120, 162 | 31.0 | 20.1, 8.1 | 3%, 5% |

f605f059 beats the release on each seed, though with less steal in each. The scheduler's changes lower the median by 3 and 4 ms on two seeds, and raise it by 2 on the first, in which one leader lost 1.1 cores.
**Their effect on the worst stream is not shown,** and they stay for the median and the simulator's result. The release refused as little as the new builds, so these runs say nothing about KN59's fixes.

### Where the time goes now

The three runs of c2b6c98d together: 13,774 sampled requests of 150 ms, of which 374 were late.

| ms | limit | median | p90 | p99 | last | mean of the late |
| --- | --- | --- | --- | --- | --- | --- |
| **until the client has the result** | 65 | 119 | 137 | 169 | 544 | 173 |
| outside the handlers | 8 | 28.9 | 45 | 69 | 175 | 60 |
| computing in six handlers | 57 | 88 | 101 | 123 | 414 | 114 |
| computing in the platform, and waits for its loops | 0.3 | 0.4 | 1.2 | 3.3 | 12 | 1.1 |
| sending | 7 | 18.1 | 30.3 | 50 | 112 | 39 |
| on disk | 0.8 | 1.0 | 1.6 | 3.0 | 6.4 | 1.3 |
| waiting to share a message or an entry | 0 | 4.0 | 6.5 | 9.8 | 71 | 5.7 |
| waiting for a slot | 0 | 3.2 | 11.8 | 29 | 135 | 12.9 |

96% of the tight reports now have a direct copy. The checkpoint still takes 10.7 ms, because its lingers and trips have shrunk by 1.5 ms while the wait for a slot at `index` has grown by 0.9, probably because burning slots have 5% less capacity than the first set's.

| percent of the cores' time | computing | sending | on disk | waiting for the host: mean, and the worst machine | idle |
| --- | --- | --- | --- | --- | --- |
| workers | 80 | 1 | 0 | 4, 58 | 15 |
| log nodes | 15 | 11 | 2 | 11, 46 | 60 |
| dispatchers | 13 | 17 | 0 | 4, 23 | 66 |
| gateways | 12 | 18 | 0 | 10, 40 | 55 |

The worst leg of the late requests was a handler for 171, with the workload's stall or a worker's steal. It was a queue or a hedge for 83, a commit for 45, and another trip or wait for 75.
A request with a median of 119 ms has just the 30 ms of a stall to spare, so any further delay makes it late.

The six sets used 270 core-hours. `large` was not run, and neither was a search for the smallest fleet that holds.
