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

## Second round: restarting without every member

Treating every restart as an old disk stopped cells that plain Raft keeps running: one member lost and another restarted; all
restarted and one never back; and a healthy four of five that gave up their IDs because the fifth was briefly seen recovering.

| change | what it fixes by itself |
| --- | --- |
| a witness in `/dev/shm`, so a process resumes its Raft ID | restarts on running machines, with any majority: no accepts for 0.13 to 0.44 s in the audit's scenarios, against for ever |
| counting faults, so four of five restart | a real power loss after which one machine never returns |
| `vireo member resume` | the same with a bare majority |
| a node keeps its ID while the present IDs can elect | the blip: ten tries of ten served again |

**What the witness holds.** The sketch had the term, the vote, the plan, the surrendered ID and a hash of the log. All of those can
live in the log's own state, if the witness only says which write was the last: a number drawn per process, and a count. The count
alone is not enough, because two copies can reach one count with different content. A plan is not resumed at all; a restart abandons it.

**Counting alone would have failed an existing test.** In the audit's `amnesia-5`, the leader is down and two members are rolled back.
That is one absent and two old, the documented cost of counting, and the four would have restarted and lost entries. A witness that is
*ahead* of the disk proves it old, so such a node now counts as a fault, and stores that until it has caught up. It is not counted when
all are present: restoring every directory from copies has to keep working, and waiting could bring nothing better.

**What an ID that outlives its process breaks.** The first round had relied on the opposite in four places, found by rereading, not by
the simulation. Each has a scripted test in package `replica`.

1. A vote was not stored, and a vote in an already durable term caused no write.
2. Two other votes could elect a candidate before its own term was durable, so its next process could lead that term again. Vote responses now
   wait for the write. Holding the requests instead would have put two syncs in series.
3. The ledger could persist an entry whose commit was learned in a term that was not durable. After a restart the node would acknowledge that
   index to a leader of an earlier term. Applying now waits for the term.
4. A node could report that it was recovering, crash, and resume the ID that it had given up. Reports wait for the write.

**Absent members keep their seat**, under an ID that no process has. Dropping them would make a quorum of the four smaller than a majority of the five.

**The command must not need a gateway.** The first version went through one, and its test restarted the gateways too, as a power loss
does. A gateway learns the tokens from a leader, so it could not check the admin token. Hence `--gateway-dir`.

The simulation gained witnesses, long absences, an operator who confirms only current disks, a node that moves to another host and back, and
a final phase in which a minority is lost for good and the rest must serve. It withholds a plan with an absent member and two undetected old
disks, and nothing else. Random search needed 275 seeds to lose an entry with a restored witness, and 45 with a wrong operator, so both became scripts.

The first long run failed 8 of about 4,000 seeds, all by never converging. In six the harness had dropped a whole report to withhold its plan, which
made the sender look absent. Two were a real fault, in code of the first round: a member that was away while a new ID became the leader reset its election timer on that
leader's heartbeats, which it could not answer, and so never asked for the membership. After both fixes seeds 1 to 10,000 passed: 5,515 with three
members and 3,367 with five, 2.0 million entries, 134,000 power losses, 25,700 old disks, 18,700 wipes, 44,800 resumed IDs, and 5,950 times that a node
restarted its cell without an absent member.

Each new rule was then removed in turn. Random faults again find little, and a scripted scenario fails for every one:

| mutation | failing seeds of 500 |
| --- | --- |
| a bare majority restarts unconfirmed | 2 |
| a missing witness, or another process's, counts as a match | 6 |
| the witness's count is ignored | 0 |
| empty and old disks count as current | 1 |

## A stale member with no room for a snapshot

A snapshot is received beside the old store, so a store above half of the disk could never be replaced. Reusing the member's files does not work, since record files differ between members.

The first fix emptied the data directory and re-executed the process, which was the tested path of a wiped disk. It rejected dropping only the store, because that "adds a state that votes
but can neither apply nor lead". But a wiped disk is a fault, and a cell of three survives only one: see [DSK1](bugs/DSK1-member-erases-its-data.md) and [DSK2](bugs/DSK2-majority-without-room.md).

The member now drops its store and its committed entries, and keeps its ID, vote, last position and uncommitted entries (`replica/discard.go`). The objection assumed that such a node may be needed to lead. It never is:

- It discards only for a snapshot whose entry its log lacks. That entry is committed, so every quorum has a strictly more advanced log.
- It appends nothing until it has installed a snapshot, so that stays true. It asks for the snapshot even of a leader whose log reaches back far enough.
- The most advanced node of any quorum therefore has a store. Elections and restarts choose that node, by the same positions as before.

The rule needs nothing from the leader's view of the other members, so it cannot be outdated when the header is read. What is lost is one candidate for `vireo recover`, when a majority of the disks is gone.
