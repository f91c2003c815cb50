# Feature levels and upgrades

## The problem

An audit turned `outcome_feed` on while a cell's leader still ran 16da6b6. That build stored the setting and ignored it, so its feed began later than
its followers'. Once it led again, 985 offsets named other requests and 548 outcomes were missing. The upgrade also needed a prescribed order,
which a StatefulSet cannot follow.

## When the level rises

These were compared by argument. Only the last was built.

| option | verdict |
| --- | --- |
| the leader raises it as soon as all members support it | If the log nodes restart first, every older gateway is refused, so the order matters again. Counting connected nodes too needs a waiting time, because a new leader has not heard from all of them yet. A rollback ends at a moment that nobody chose |
| a command that finalizes an upgrade | Safe, but one more step, and a cluster whose operator forgot it refuses settings months later |
| **a setting raises it, in the same entry** | Chosen. A restart changes no meaning, so any order and any rollback is valid. `vireo config apply` already tries a change on every cell first, which makes the check cover the cluster |

The price is a rule for authors: every change of meaning needs a setting, or a new wire version.

## Where it is stored

The first plan was a field of the log entry, of the state file and of the leadership message. The chain already is logged, stored in snapshots
and backups, and sent to gateways and dispatchers. One field in it replaced all three.

## Who is asked

A worker of a dedicated dispatcher has no link to any log node, so the leader's own connections do not show all nodes. A field in each of the four
hello messages would also have meant four checks. The transport's handshake carries the caller's name and level instead, and a server answers with
the oldest node that it knows. Before a rise, the leader opens one connection to each member and each dispatcher. A silent member blocks the rise. Any other
node that was down is refused when it returns.

A member can still be replaced by an older build between the check and the commit. Its ledger then stops at that entry, before it could diverge.

Sinks hold no connection to ask on. A read states its level, and is refused only if a setting has changed the records of the feeds. The feed waits for such a sink.

## The upgrade from 4fdd9d6

That build knows no levels, and the dispatch messages changed, so it takes one full stop. The state file's version rose to 2 with the same layout,
only so that 4fdd9d6 refuses data that it would misread.

Both upgrade tests needed a flag that CI never passed. They now build the previous release from the history, which took 11 s with a warm
build cache on a loaded machine of 32 cores. Archives would be quicker, but cannot run under the audit's load.
