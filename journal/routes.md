# Routes and cancellation

## The problem

Every request passed every stage, so a team could not omit a stage or use its own variant of one without a cluster of its own.

## Routes

A route is a subsequence of the chain. Arbitrary orders were rejected: with a subsequence a route is a bit set, two routes never
disagree about which of two stages comes first, and the backward induction of the budgets needs no change but its index.

**Timings.** An outcome's entry i was stage i in the gateway, the SDK, the timeline, the spans and 16da6b6's stored outcomes. A stage ID per
entry would have added a sixth field to every timing of every cluster, and a new stored format. Zero entries for omitted stages cost a
cluster without routes one comparison per stage, and left all those readers right. The price is that stages cannot be reordered later.

**Budgets.** `solveRoute` is memoized by the set of stages ahead, so routes share their common suffixes. A stage finds a request's budget by
its stream, not by its logged route, which keeps the route out of the hot path. A request that was accepted under an earlier route has
a slightly wrong budget until it ends. The reference's report (615 replicas, seed 7, 15 s) is identical before and after, byte for byte.

**Fleets.** `routes` has a lower bound of 449. Simulated, with the worst stream's share on time:

| policy | admission | runs | replicas |
| --- | --- | --- | --- |
| `deadline` | the scalar one, adapted to routes | 3 of 20 s | 539 holds (99.40%), 518 does not (89.5%) |
| `deadline` | the table of backlogs, at 952078b | 3 of 60 s | 565 does not hold (98.03%), by refusals |
| `deadline` | the same, at fd9f9bf | 3 of 30 s | 583 holds (99.75%); fewer were not tried |
| `deadline` | none | 1 of 20 s | 530 holds (99.16%) |
| `slack` | none | 1 of 20 s | 660 holds (99.68%); 635 does not, with `floor=2.2` (98.35%) or `floor=2,margin=0.1` (98.82%) |
| `tiers` | none | 1 of 20 s | 850 does not hold (85.9%), nor 790 with `share=0.82` (81.2%) |

The planner's split handicaps `slack`: of 650 replicas it gives the private stage 12, whose queue then grows without bound, because that policy
runs batches of 6 there. The figures above use a split by hand. The automatic search of the baselines' parameters did not finish on the busy machine.

A fivefold flood of the team with the private stage (560 replicas, admission at 8e9fcf1) had 60% of that team refused, but also up to 2.9% of
other streams, against none without the flood. The cause was not found; admission's throttle, which all routes share, is the first suspect.

Workers forward only to the chain's next stage. A variant between two stages therefore sends the common route through one more dispatcher trip.
Forwarding to the most used successor would remove that, but the version of a worker's directory must rise when the successor changes.

**A wrong checker.** Drawing routes reshuffled the seeds of the dispatch simulation, and seed 114 failed `failure_without_cause`. Routes were not the
cause. A log node lost power, restarted and led, while a dispatcher kept the half-open link to its predecessor for over 2 s. The checker charged that
outage to the log node alone. It now counts it for the dispatcher too; the author of the simulation reviewed the change.

## Cancellation

The aim was that no stage starts once a client has seen `cancelled`. A leader does not know where a request is.

| option | why not |
| --- | --- |
| log the outcome at once, and tell the dispatchers | a prefetched batch, or an `at_most_once` batch with its intent, starts after the answer. The outcome would hide an effect |
| revoke every batch that has the request | one cancellation would requeue up to 63 other requests, and a running batch cannot be revoked anyway |
| **tell the dispatchers, and log the outcome when an inventory finds no copy** | chosen |

The inventory already answers "does any host hold this request", and a request in a sent batch counts as held. So the leader only has to
end a cancelled request where it would send it again. No record kind was added: until the outcome commits, the gateway's open call is the
cancellation's only state, and it is repeated to each new leader. The price is time: two inventories, which are spaced by 20 µs per
unfinished request.

A dispatcher does not remove a cancelled request from the scheduler's queue, which has no removal by key. It omits it from the batch that
the scheduler forms, as it does for a denied intent. Until then the request still counts as queued work.

`fail_late` uses the same omission. It acts on a deadline that has passed, not on one that is predicted to pass: a pessimistic cost model
would fail every request, and never see a batch that corrects it.

## Skipping

A result names the stage to continue at, not the stages to omit. The skipped stages are then a prefix of what is ahead, so a checkpoint's step
records them and the log needs nothing new. The name is a position in the chain, so one handler serves streams with different routes.
Not done: the budgets and admission do not learn how often a stage is skipped, and plan for the whole route.

## Not done: adding, removing and reordering stages live

A changed route is live, so a stage that exists can be put on routes and taken off them. Adding one needs IDs that differ from chain order.
Routes as bit sets, padded timings, the saved cost model, the timeline's intervals and the SDK's list of names all index by position.
[Live changes](stage-changes.md) came later, and kept all of those.
