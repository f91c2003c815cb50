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
