# K7: unstarted requests in doubt

Found by the known-issues tester. `at_most_once` requests that never ran ended as `effect_unknown`.

- **Cause.** A lost worker's prefetched batch was in doubt, and a cut-off host had only 2 s.
- **Fix (partial).** Only intents are prefetched, and a silent host gets the stage's timeout too. A 429 stays in doubt, since the call reached the service; so do the intents of a crashed host.
- **First attempt.** It was reverted for two failed checks. The mutant "a revoked batch stays queued" could no longer repeat an effect, so the simulation now forbids any revoked batch to run. And the workload varied-1001 just held on three replicas, so the isolation test moved to four, whose second stage has no spare capacity. The flood violates isolation there with and without this fix.
- **Cost.** A worker idles for one round trip per batch. `effect_unknown` after a power loss comes one timeout later.
- **Tests.** `TestWorkerHasOneAtMostOnceBatchAtATime`, `TestIntentOfASilentHostLastsForTheTimeoutOfItsStage`.

## Why the rest has no safe fix

- **Status 429.** A service that applies half of a batch and then passes on the 429 of its own upstream sends the same bytes as one that did nothing.
  Any rule that repeats the second call repeats the first. `not_started` is the service's way to say which it was.
- **A crashed dispatcher.** Its death just before and just after it writes the batch leaves the same log. Only the worker knows, and an intent names
  none, so no set of answers is known to be complete. A worker that has not seen the batch may also still have it in its socket. A proof needs the
  worker in the logged intent, and a promise from that process never to start the nonce, which is a new record format and protocol.

Reviewed again for a 429 to a call with one item, and for one with `Retry-After`. A service can send both after its effect, so a repeat could still be a second run. Nothing was changed.

**Measured cost.** The independent dispatch audit expects every earlier request to end within 20 s of a lasting fault. With an `at_most_once` stage's dispatcher cut off, the last ones took 31.7 s,
since the leader waits for the stage's `timeout` of 30 s before it gives `effect_unknown`. So its `persistent` scenarios report an outage, which they do not for 05b570c.

**A service can now say it by status.** `not_started_statuses` makes the listed statuses count as `not_started` with a delay (`TestListedStatusRepeatsAnAtMostOnceCall`). It cannot be the default, for the reason above.

**Closed.** [The worker now owns the batch](../intent-owners.md). Status 429 is an exact limit in the guarantees. The `persistent` scenarios [pass again](../regression-suites.md#the-earlier-open-points).
