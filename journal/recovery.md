# Recovering a log node whose disk may be old

## Problem

etcd's Raft assumes that a member's disk never goes back in time. If an entry is committed on A and B, B
returns with an empty or old disk and A is down, then B and C elect a leader without the entry, and no error
is raised. A node cannot tell that its disk is an old copy, so every restart has to be treated as one.

## Options

These were rejected by argument, not built.

| option | why not |
| --- | --- |
| Keep the ID; peers remember its boot count | Fails exactly when the witness is down, which is the case above |
| New ID: remove the old voter, add a learner, promote it | With five members and two restarts the voters shrink to three, and a commit is then on two disks of five |
| New ID: swap voters in one step | `{a,b,c1}` and `{a,b,c2}` have disjoint quorums, and c1's acknowledgements can still be in flight |
| Whole-cell restart straight from the reports | Reports are from different moments: a node can report, rejoin, and commit more. Two plans can also overlap and reuse a term |
| Copy the best log to everyone before restarting | A second replication path. A floor on candidates' logs lets Raft do the copying |

Chosen: a new ID for every process, a joint configuration to move the vote, and a restart in which each ID
binds to one plan (docs/replication.md). The first start of a cell is such a restart too, so every test runs
that path.

An ID that dies with its process simplified much else. The vote needs no storage. Raft may treat the log in
memory as stable, so only votes and acknowledgements wait for the disk, and a leader applies entries without
waiting for its own sync. The `RawNode` can be rebuilt from memory at any time, and that one operation
installs a snapshot, adopts a membership and makes a leader resign.

## What testing found

1. A follower installed a snapshot and was then offered the same one every second, for ever. Snapshots
   travel beside Raft, so nothing produced the acknowledgement. Having the follower send one looked simplest,
   but is unsafe: a stale leader would take it for an acknowledgement of its own entry at that index. The
   sending leader now steps it, and the receiver adopts the sender's term.
2. In the first 2,000 simulated seeds, 4 never converged: the nodes asked for a forced recovery although
   only one disk lacked anything. In the seed that was traced, a wiped node had caught up as a learner, but
   counted as incomplete until its promotion, and then a second disk was wiped. The flag now clears when the
   learner has the entry that admitted it. The simulation was also too eager to call a disk repaired: it now
   waits for that flag as well, and requires every flag to clear at the end.
3. With every kind of fault in every run the cell was mostly down: 158 entries per run. Enabling a random
   half of the kinds per seed gave 191.
4. Replacing the leader moved the leadership inside the log, without the cell's handover, and 11 of 406
   requests ended as `effect_unknown`. The log now reports `NeedsTransfer` and waits.

No seed has shown a safety violation. Seeds 1 to 10,000 passed after fix 2, with 1.9 million entries, 225,000
power losses, 25,900 wipes, 24,800 rollbacks, 8,700 replacements and 23,300 snapshots. Seeds 20,000 to 29,999
passed later, with one-member cells, log expiry and the direct checks below.

## Would the simulation notice?

`TestCheckersCatchBrokenProtocols` breaks the protocol from outside in eight ways. In addition, defences were
deleted from the real code, one at a time:

| mutation | failing seeds of 500 | then |
| --- | --- | --- |
| no `fdatasync` | 489 | |
| compact past the state machine | 397 | |
| two membership changes at once | 262 | |
| no floor for candidates | 51 | |
| one member's log is ignored in a restart | 43 | |
| acknowledge before the write | 15 | |
| a term continues after a failed transfer | 15 | |
| the term is not restored after a restart | 0 | a direct check fails 20 of 60 seeds |
| apply past a membership that is not durable | 0 | a direct check fails 28 of 60 seeds |
| a plan takes effect without every acceptance | 0 | a scripted scenario fails |
| a restart ignores an uncommitted membership | 0 | a scripted scenario fails |
| a snapshot's receiver keeps its term | 0 | a direct check exists, and none of 60 seeds reaches it |

The wrong guess was that random faults and an end-to-end check of agreement would cover everything. Five
defences guard against chains of four or five coincidences, which 500 seeds never produced. Checking the
intermediate invariant is far more sensitive than waiting for the lost entry. The last row rests on argument.
