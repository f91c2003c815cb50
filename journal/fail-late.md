# What `fail_late` knows: clocks, and effects that are not committed

`fail_late` promises three things that pull against each other: no stage starts after the deadline, no request fails before it, and the effects of the stages that have run remain.
Bugs SD6, SD5, WD4, HB4 and OC5 each broke one of them.

## Two bounds of a deadline at a worker

A batch stated the time left, and the worker counted it from the batch's arrival. Any delay on the way was missing.

| option | result |
| --- | --- |
| Detect the worker's pauses, and return the next 8 batches (the previous code) | missed pauses under 0.3 s, and the network |
| The kernel's receive timestamp | misses the network, and a step of the system time fails requests early |
| Round-trip pings, as in the Go SDK | gives both bounds of the offset, but only one is needed |
| **Each message of a worker carries its clock** | chosen |

A message that was stamped `w` and received at `d` proves that the worker's clock is at least `w + (t − d)` at any later `t`, less the drift. That is the bound that an expiry needs, and it
needs no round trip. A delayed sample only lowers it: the item comes back unstarted, with a fresh sample. The shard keeps the highest sample for 2 s, so that one large result does not
lower it, and no longer, so that it follows a machine that was suspended. Idle workers are pinged every 5 s: after 10 idle hours the drift allowance would be 7 s, and a request could visit every worker first.

**Wrong guess:** that this was enough. The simulation's new rule `late_start` passed its default 100 seeds with a tolerance of four network delays, and failed 23 of 3,000, by up to 0.9 s.
A shard estimated the cell's clock from the probes, and a first probe of a term that had waited in a socket made that estimate late. The leader now bounds each host's clock in the
same way, and sends the bound with each probe. The rule has no tolerance any more, and 6,000 seeds pass.

The price is a gap between the earliest and the latest bound, of about one round trip on each link. An item that is dispatched in it goes back and forth until the latest has passed.

## Effects apart from outputs

An output that did not fit the memory or the disk was dropped together with the effects since the checkpoint. A postponed item was checkpointed to avoid that, which made an unreadable input permanent.

Now both report their effects and timings, and the leader keeps those of the furthest copy in memory. They are one value, which a later report replaces whole and a checkpoint releases, so two
executions cannot mix. Only `deadline_exceeded` commits it. The rule `lost_effects` was written first, and failed 39 of 100 seeds of the old code. Five mutants cover the mechanism.

When may a `fail_late` request run its earlier stages again, to replace an input?

| option | result |
| --- | --- |
| Never (the previous code) | one unreadable object holds the request until its deadline |
| If half of the time is left (tried earlier) | an outage of 1 s failed a request with stages of 8 s and 5 s, and a deadline of 20 s |
| If the worker can read a control object | exact, but not built. The evidence would be per worker, so in a pool of 200 a request needs about 17 postponements of up to 10 s to meet one worker twice |
| **If the measured time of those stages is at most a quarter of the time left** | chosen. The delay of a postponement has the same limit. The unreadable object's request succeeded after 7.2 s of its 20 s |

An inline input is never replaced, since it cannot be the cause. That also lets a declined request resume at its stage.

## An outage with a reboot of every member

Only a wall clock spans a reboot, and one that is ahead fails requests early. The kernel's `maxerror` makes it an interval, as long as the time daemon is right.

| option | result |
| --- | --- |
| The leader logs its wall time | one leader whose clock was behind makes every member overcount |
| **Each member saves its own upper bound in `ledger/CLOCK`** | chosen. An estimate then rests on one machine's clock at both ends, and the leader takes the highest one that a majority of voters reach |

The estimates travel in the `Hello` between members, which precedes every vote. Asking again after the election would cover clocks that synchronize later, but delays a term for a silent member.
A backup has no majority at its start, so it takes the later bound of two machines: the sending member's and the command's.

The test machine's kernel reports an unsynchronized clock, so the tests inject the readings. No run has used a real time daemon.
