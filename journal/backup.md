# Request IDs, backups and restores

## Request IDs that never recur

An ID was the cell, the Raft term and a counter from 1. A cell that is restored from a copy repeats its terms, and `vireo recover` run twice
on one copy chose the same one, so a new document could get an idempotency key that an outside system had already seen.

| option | verdict |
| --- | --- |
| a stored epoch that `restore` raises | a plain copy of the directories runs no command, and two restores of one backup agree on the epoch |
| count from the time in nanoseconds | exact for clusters that follow one another with right clocks. Two copies that start a second apart and run side by side meet after 10^9 requests |
| a random fourth field | changes every message and record, and the protocol that was being written beside this |
| **count from a random 63-bit number** | chosen |

Two leaders of one term that number n requests between them collide with a probability of n / 2^63: 1 in 900 million for a day each at 60,000
requests/s. The sequence grows from 4 or 5 bytes to 9, which is 1.2% of a stored outcome. Sequences stay consecutive, which the ledger's pages and the
checker's bitmap rely on.

The same repetition affected two other numbers. Two recoveries of one copy had the same generation, so their logs could be mixed, and the same
term. Both now come from the clock where that is higher.

## What a backup is

It is the snapshot that a leader already sends to a new member, read from a follower so that the leader does no more work. The gateway passes the
highest commit index along, so the copy covers every earlier answer. Copying the log as well would add nothing to that.

## Unfinished requests

The first plan was to let them finish, as after a crash. But the original went on after the backup: it may have run an `at_most_once` stage for which the
backup has no intent, or emitted an effect that a sink has stored. So they fail as `effect_unknown` unless no stage has an effect. A rule per request, by its
checkpoint and route, would save a few of them and be harder to state.

## Sinks

A sink can be ahead of the restored feed. Without a change it stops until the feed passes its offset, and then silently skips that many new effects.

| option | verdict |
| --- | --- |
| a new cluster ID | a sink starts over, and stores every retained effect twice. Idempotency keys change too |
| the operator rewinds each sink | the table's primary key then names two effects, and a forgotten sink loses data silently |
| skip offsets, and let reads cross the gap | a sink that adds the page's length to its offset would store the same page for ever |
| **skip offsets, and fail a read in the gap** | chosen. An unaware sink stops with an error; ours look the gap up |

The feed continues at the time in microseconds, so that a second restore of the same backup also skips what the first one used. Microseconds keep
offsets below 2^53 for JSON readers.

## Not measured

The cost of a backup in deadlines at peak. The one attempt, the reference at 800 replicas, ran at a load average of 80 to 110, where no request was on time before the
backup began either. It copied 33 MiB with 72,729 unfinished requests in 2.9 s, and `vireo restore` accepted that copy.

A second attempt, at 292c6df, copied 244 MiB from a follower in 5 s while the reference was offered to 800 replicas. It had 380 s of steal, and under half of the requests were on
time before the copy began, so the cost in deadlines is still unmeasured.
