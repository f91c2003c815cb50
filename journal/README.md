# Journal

One entry per design decision: the problem, the options with their numbers, what failed, and the choice. Unlike the
documents in `docs/`, entries describe past versions. Many figures were taken on a 32-core virtual machine that other work
kept overloaded; each entry says where.

## Baseline

Commit `9cc8ab0252a9`, tagged `baseline`, is the first that ran the main job from start to finish: the reference workload at
800 replicas, for its full 70 s, with no violation. Later versions are measured against it.

| seed | worst stream on time | holds | CPU per request: log nodes, gateways |
| --- | --- | --- | --- |
| 102 | 98.00% | no | 147 µs, 28 µs |
| 104 | 99.56% | yes | 141 µs, 28 µs |
| 106 | 99.71% | yes | 140 µs, 27 µs |

## Entries

| area | entries |
| --- | --- |
| Architecture | [partitions](partitions.md), [several shards per stage](shards.md), [shards and CPU steal](shard-steal.md), [control traffic and mass starts](control-traffic.md), [the cost of a cell](cell-cost.md), [copies on a starved machine](copies-under-starvation.md), [thin messages and lingering](thin-messages.md), [the cost at the full rate](full-rate-profile.md), [what limits one machine](throughput.md), [where a request's time goes](request-path.md), [where the main job's time goes](time-on-vms.md), [machines and partitions on VMs](machines-on-vms.md), [the path trace](path-trace.md), [the checkpoint's legs on VMs](checkpoint-on-vms.md), [its path](checkpoint-path.md), [layouts and noise on shared VMs](layouts-on-shared-vms.md), [a dispatcher per stage](dispatchers.md), [the dispatchers on separate machines](dispatch-on-machines.md), [where the queue lives](queue-location.md), [what is logged](logged-records.md), [transport](transport.md), [the leader's event loop](leader-event-loop.md), [the gateway](gateway.md), [its cost per call, and hot keys](gateway-cost.md), [wrong answers at the edge](edge-answers.md), [the first-sent time and two bounds of a start](first-sent.md), [choosing a gateway](gateway-choice.md) |
| Scheduling | [the deadline policy](deadline-policy.md), [the owner of an intent](intent-owners.md), [slack budgets](slack-budgets.md), [desired replicas for loose deadlines](autoscaling.md), [imports and bulk submissions](import.md), [the rules of a bulk call](bulk-rules.md), [what an import identifies](import-identity.md), [background streams](background.md), [one scheduler per stage](stage-scheduler.md), [the cost model](cost-model.md), [learned values](learned-values.md), [real costs](real-costs.md), [costs by stream](stream-costs.md), [the platform's load](platform-load.md), [tails](tails.md), [which worker gets a batch](worker-choice.md), [idle slots](idle-slots.md), [admission](admission.md), [quotas](quotas.md), [shared accounts](accounts.md), [a smaller admission test](admission-test.md), [cut-off gateways](cut-off-gateways.md), [worker failures](worker-failures.md), [pauses for one stream](stream-pauses.md) |
| Planning | [the simulator](simulator.md), [its calibration on VMs](simulator-calibration.md), [the baselines](baselines.md), [pooling](pooling.md), [dividing a fleet](fleet-split.md), [sizing the platform](platform-sizing.md), [the platform's costs](platform-costs.md), [planning from a trace](trace-planning.md), [report pages](report-pages.md), [which fault caused a miss](fault-attribution.md) |
| Replication | [storing the log](log-storage.md), [spares and zones](spares-and-zones.md), [slow zones](slow-zones.md), [commit latency](commit-latency.md), [catching up](catching-up.md), [recovery](recovery.md), [history IDs](history-ids.md), [elections](failover.md), [an unhealthy leader](leader-health.md), [transferring the leadership](leadership-transfer.md), [bytes on a replication link](replication-bytes.md), [a log node's CPU](log-node-cpu.md), [intervals between entries](entry-intervals.md), [default threads and heaps](runtime-defaults.md), [feature levels](feature-levels.md), [wire and disk formats](formats.md), [takeover](takeover.md), [handover](handover.md), [restarting and replacing a member](member-changes.md), [adding a cell](added-cells.md), [planned changes](planned-changes.md) |
| Storage | [outcomes](outcome-store.md), [request IDs, backups and restores](backup.md), [large documents](uploads.md), [versioned buckets](versioned-buckets.md), [the effect feed](effect-feed.md), [outcome feeds and webhooks](outcome-feeds.md), [expiry inside a feed](feed-expiry.md), [copies of a sink's database](sink-instances.md), [feeds over HTTP](feeds-over-http.md), [retrying failures](retries.md) |
| Workers | [the runtime](worker-runtime.md), [workers with several slots](machines.md), [wake-ups, pooled frames and the remaining bytes](worker-wakeups.md), [hosting several stages, and the default layout](hosting-stages.md), [HTTP stages](http-stages.md), [fused stages](fused-stages.md), [split and join](parts.md), [routes and cancellation](routes.md), [what `fail_late` knows](fail-late.md), [stage IDs and live changes](stage-changes.md), [canaries](canaries.md), [options and `batch_by`](options.md), [the TypeScript client](typescript-client.md) |
| Releases | [comparisons with the previous release](release-comparisons.md) |
| Bugs | one file `bugs/ID-title.md` for each; [the statements that contradicted each other](contradictions.md) |
| Security | [credentials at every listener](listener-credentials.md) |
| Deployment | [the Helm chart](kubernetes.md) |
| Monitoring | [the dashboard, traces and cost](monitoring.md), [missing nodes](missing-nodes.md), [the progress of a request](progress.md) |
| Measurement | [generated code, CI's guards and FollowLoad](guards-and-generated-code.md), [the load generator](load-generator.md), [figures of earlier commits](earlier-figures.md), [the history checker](history-checker.md), [simulating the dispatch protocol](dispatch-simulation.md), [the local cluster](local-cluster.md), [the cost of dispatch](dispatch-cost.md), [one machine before the dispatchers](one-machine-before-dispatchers.md), [separate machines](separate-machines.md), [a skeleton of the dispatchers](dispatcher-skeleton.md), [the audit](audit.md), [which tests check the promises](promise-tests.md), [an audit of the dispatchers](audit-of-the-dispatchers.md), [an audit of the shards](audit-of-the-shards.md), [an audit of the live changes](audit-of-the-live-changes.md), [an audit of the machines](audit-of-the-machines.md), [an audit with every feature on](final-audit.md), [lasting partitions](lasting-partitions.md), [platform faults and attempts](platform-faults-and-attempts.md), [tests under load](tests-under-load.md), [the library review](library-review.md), [the design review](design-review.md), [which fault tests became looser](test-strictness.md), [the four outside suites](regression-suites.md) |
