# The effect feed and its sinks

## Problem

A transactional effect must reach another system exactly once, although the leader, the gateway, the
sink and the database can each crash at any point, and an operator may start the sink twice.

## Decisions

| question | options | choice and reason |
| --- | --- | --- |
| Who owns the offset? | the cluster; the sink's database | The database, in the effects' own transaction. The cluster's copy only allows deletion, so it may lag, and costs one log record a second |
| What does the offset belong to? | the sink's name; the table | The table. Two names that write to one table would otherwise each insert everything |
| Two processes? | a lease; a row lock with a comparison | The row lock. A lease needs clocks, and a paused holder still needs the comparison |
| When is an effect deleted? | when all sinks have acknowledged it; when its retention has passed too | Both. With the first, a sink added a minute after another would silently miss effects |
| Push or pull? | a server stream; a unary long poll | The long poll. Each call is idempotent, so failover needs no state, and the gateway forwards it undecoded |

The feed's start must be the same on every member, since a new sink registers there. It therefore moves in the
state machine, by at most 256 expiry marks per retention period, and not when Pebble deletes something.

## What review and tests found

- A key may be any UTF-8, and PostgreSQL's `text` refuses NUL. One such key from any team would have stopped the
  sink for all. Gateways now refuse it.
- A new cluster starts at offset 0 again. A sink pointed at one would have skipped effects up to its old
  offset, so offsets are stored per cluster ID.
- With `synchronous_commit = off`, the sink could acknowledge effects that the database then loses. Its
  transactions turn the setting on.
- A primary key on the effects table turns a duplicate into an error, which would hide the very fault that the crash
  test looks for. The test drops the key and counts insertions with a trigger.
- Pebble has no reason to rewrite a table of mostly live effects, so trimmed ones could stay on disk
  without limit in a quiet cell. The ledger now compacts the trimmed range, at most once a minute.

## Reading speed

The leader decodes an effect in 0.4 µs. One reader that asked for a page at a time got 457,000 effects/s of 44
bytes through a gateway, at a load average near 70, because the leader, the gateway and the client took turns. The SDK
now keeps four reads in flight. A page's length is unknown beforehand, so each read starts a sixteenth of a
page early and the overlap is dropped, which needed no change to the API.

| effect size | one read at a time, effects/s | four in flight |
| --- | --- | --- |
| 44 B | 457,000 | 760,000 |
| 256 B | 214,000 | 363,000 |
| 4 KiB | 26,000 | 37,000 |
| 256 KiB | 273 | 1,216 |

These are single runs of `BenchmarkFeed` at different times on the shared machine. The aim of a million small effects a second
for one reader was missed there; the reference produces 120,000.
