# What is logged

## Problem

A commit takes 2-5 ms as a client sees it on one machine. Logging after each of six stages would put seven commits into
a 150 ms deadline, and carry every intermediate output to three disks.

## Decision

The log holds only what cannot be recomputed.

| record | when | does the request wait for it? |
| --- | --- | --- |
| accept | at entry | only if the first stage is `idempotent`; otherwise that stage starts at once |
| checkpoint | before an external stage | only before an `idempotent` one |
| intent | per batch of an `at_most_once` stage | yes. It follows the checkpoint in the log, so one wait covers both |
| checkpoint | after an `at_most_once` stage | no. Without it, a failover during any later stage would fail the request as `effect_unknown` |
| retry | after a lost or failed attempt | no |
| completion | at the end | yes |

On the reference, a request has three records and waits for two commits.

## Details that took a second look

- **Deduplication is the leader's job, not the ledger's.** Checking at apply would cost every member a store lookup
  per request, which was 15 µs in the first store. A leader has applied all earlier terms and its proposals commit
  without gaps, so its own check is enough. The race is a lookup that misses a request which is then stored and evicted
  from the leader's index before the submission reaches the loop. Each lookup therefore carries the store's log index,
  and is repeated if the index has evicted anything newer.
- **Commits are matched to proposals by order alone.** The first version counted Raft's own membership entries as
  proposals, so when a follower rejoined, the leader acknowledged the *next* entry before it had committed, or panicked.
  The first fault run found it within minutes.
- **The log clock.** Deadlines and expiry use a clock that only leaders advance, from their monotonic clocks. A follower
  estimates it from the least delayed live entry, so a paused follower does not lose time and no estimate runs ahead. After
  a restart of the whole cell nobody knows the length of the outage, so every recovered request completes as late.
- **Entry rate.** Proposing at once whenever the log was idle cost the log nodes 1.5 to 3 cores at 1,500 requests/s: an
  fsync and several wake-ups per record. Entries are now at least 750 µs apart. I did not measure this change by itself.
- **A planned handover** checkpoints every request where it stands, so the next leader loses only the running batches.
  Doing that in one burst of 45,000 checkpoints delayed the next leader by up to 1.3 s; it now goes in slices.
