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
backup has no intent, or emitted an effect that a sink has stored. So they failed as `effect_unknown` unless no stage of the chain had an effect. The guess
was that a rule per request would save only a few. With routes that was wrong: 10 of 10 requests of a stream without any effect failed. A request now fails
only if a stage from its checkpoint on has one.

## The cluster file

A restore took the addresses from the file, and silently ignored its stages and streams. Refusing every difference would reject the usual case, today's
file with yesterday's backup. The file is applied by the rules of `vireo config apply` instead, and refused where those refuse it.

## The output directory

The output was written to a hidden sibling and renamed over the target. That replaced a link instead of filling its target, cannot work on a mount point,
and left a copy of customers' data for each killed backup.

| option | verdict |
| --- | --- |
| always write inside the target | a killed backup leaves a directory under its name, which scripts take for a backup |
| one fixed staging name per target | a backup that is named after its date never meets its predecessor's remains |
| lock the staging directory itself | NFS does not share a directory's lock, so one host would remove another's running backup |
| **stage inside an existing target and beside an absent one, with a lock file; remove every unlocked one** | chosen |

## The chart

One job cannot write all the volumes, which belong to different nodes. Each log node therefore restores itself, under the permit that already limits a
bootstrap to once. The time, the new tokens and the settings are in the log nodes' Secret, so all members compute the same entries.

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

That had two holes. An outcome feed that was turned on after the backup started at 0 again, and an audit's consumer skipped 186 outcomes. A new feed now
inherits the cell's last gap. And a gap was at least 2^40 long, against a wrong clock. That is 12.7 days in microseconds, so for that long after a restore the minimum
overruled the clock, and two restores of one backup continued at the same offset. The minimum now applies only if the clock is behind the feed. Both
changes alter what a logged entry means, so they start with [feature level](feature-levels.md) 1.

## Not measured

The cost of a backup in deadlines at peak. The one attempt, the reference at 800 replicas, ran at a load average of 80 to 110, where no request was on time before the
backup began either. It copied 33 MiB with 72,729 unfinished requests in 2.9 s, and `vireo restore` accepted that copy.

A second attempt, at 292c6df, copied 244 MiB from a follower in 5 s while the reference was offered to 800 replicas. It had 380 s of steal, and under half of the requests were on
time before the copy began, so the cost in deadlines is still unmeasured.
