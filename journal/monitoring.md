# The dashboard, traces and cost

## Problem

The dashboard looked healthy when the cluster was not. With a cell's leader and a follower paused it showed "On time 100.00%" for 8 s,
and with one cell of two down its on-time share rose from 46% to 96%. A flood turned all six stages red. Paused workers stayed in
a 10 s mean. All of these have one cause: the page added up whichever records existed, and the browser judged them by fixed thresholds.

## The dashboard

| Option | Result |
| --- | --- |
| Keep the sums, and add warnings | The figures beside the warning would still be wrong |
| Show the answering cells' figures with a label | This is the 96%: a failed cell's refusals reach the log only after the outage |
| Omit what is unknown, and read each leader's live status too (chosen) | One more call per cell and reading. Workers, dispatchers and members are current |

The gateway now makes every judgement, in `ops/timeline`, and the page only renders. An absent value is "unknown".

**The cause of a stream's misses.** Calling `Explain` for each row would add up 70 s of all streams' records several times per stream, which is
quadratic in the streams. The rows and `Explain` instead share `diagnosis`, which adds up the window and the minute before once. For that, late
requests are now compared with the on-time ones of the minute before, not with those of each stream's own normal seconds.

A stage is red only if it is some stream's cause. Desired replicas cannot decide this, because refused requests raise them at every stage. The budget
bar is gone: a mean over 150 ms and 2 s streams described neither. In a 7x flood on two cells, the page named `index` for both 150 ms streams (89 and
101 ms in its queue against 6 ms), `decode` for a 1 s stream and `extract` for the refusals. The refusals' stage is an inference, and the weakest of these.

**A wrong guess.** I expected the live status to show 0 workers at once when all were paused. On a real cluster it went from 3 to 2 and stayed there
for 5 s, until the links timed out. The scheduler discounted a worker only after hedging its batch, and hedge credit covers a quarter of a stage. A
batch that is 500 ms and ten run times overdue now discounts its worker without credit, and the page showed 0 of 4 within 1.6 s.

Two cells can both log the stages while the coordinator changes. Adding them, as was right when each cell had its own pool, would double the
workers, so a second takes one record. `Interval.closed` tells the two kinds of records apart.

## Traces

Spans from each dispatcher would have true start times, but would put a sampling flag, an exporter and clock differences on the busiest path. The
gateway already has each stage's queue and run time in the outcome, so it builds all spans there. The price is that the time between stages is
one span at the end.

Parent-based sampling alone lets a caller that samples everything cost 105 µs per request, which is over half of the platform's 170 µs. A rate limit
of 10 traces/s per gateway bounds that at 1 ms/s, plus 0.11 µs for each request that the limit rejects.

End to end the cost is below the noise. `vireo bench --workload demo` for 12 s, alternated on a machine with a load average of 75, took 2,410,
2,188 and 2,291 µs of platform CPU per request without tracing, and 2,408, 2,238 and 2,126 µs with its defaults.

## Cost and histograms

The leader already divided each stage's run time by its batch size for `vireo explain`. Replica-seconds add one addition per stage, and the latency
histogram a binary search over 16 bounds. Dividing a batch by predicted item cost would be fairer to small documents, but only the dispatcher knows
those costs, and they would add a field per stage to every outcome.

Grafana was not available here. The dashboard's queries run against Prometheus in a test; its layout has never been rendered.

## Cost by predicted work

Dividing a batch's time equally charged a stream of small documents 72% of a stage of which it used 10%. Carrying each request's share in its timings would be exact, but
would enlarge every hop and every stored outcome. Charging the prediction itself would not add up to the workers' time. The leader therefore divides each second's
measured time in proportion to the predictions. The same stream then used 9% and was charged 12%, from a cold model.

## The cost of a trace

A trace of six stages costs the gateway about 0.1 ms of CPU (`go test ./internal/ops/tracing -bench Trace -cpu 1`, AMD EPYC), so
the default limit costs 0.1% of a core. `scripts/test-collector` tests the spans against an OpenTelemetry Collector.
