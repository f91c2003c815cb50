# History IDs

## The problem

A forced recovery or a restore continues a log from an earlier point, so one cluster ID has several continuations. Nothing named them. Three bugs followed:
old members served a restarted gateway as a second cell ([O10](bugs/O10-old-majority-keeps-running.md)), a recovered cell guessed whether it had lost a fence ([K1](bugs/K1-recovery-loses-fence.md)),
and two restores used the same feed offsets ([CC14](bugs/CC14-restore-order-skips-effects.md)). Each had been declared impossible to fix, correctly, for the inputs that the nodes had.
The fix adds an input: a random ID that the command draws, and a cell count that the operator states.

## Which history a node talks to

| option | result |
| --- | --- |
| gateways remember the highest term | the previous design. A gateway has no disk, so a restart forgets it, and a running one cannot return to the old members (OF6) |
| a lease from a third party | its outage would stop healthy cells. Not built |
| an ordered epoch in the topology | a return to the old members would need a second rule. Equality needs none |
| **equal IDs in the topology and the log** | chosen |

A log node announces the ID of its own topology in the handshake, and exits if its log has another. The announcement is then constant, also for an empty node.
The ID is in the Raft membership beside the generation, because the ledger knows it only after applying the entry, and an empty member replays earlier histories first.
Raft's own channels are not checked, so reports still stop the old members ([OG4](bugs/OG4-former-members-never-exit.md)).

Callers reload the file. Exiting on a change would have reset all state for free, but would restart every gateway and the log nodes of healthy cells at once.
Only the gateway's highest term needed a reset: dispatchers already follow a lower term when the higher one is silent. The cost is one file read per second and
process, and one timer per link.

Servers check the hosts that call them too. A first trial without that check served 887 of 887 requests on time, but it had no second fault ([OG6](bugs/OG6-former-members-stop-healthy-cell.md)).

A restore needs no ID in the topology, since its certificates are new. It gets one anyway, so that `cell init` can take every ID from the feeds.

## The cell count

`recover` compares `--cell-count` with the cluster file and the topology, and logs the number of added cells. Applying the entry raises it to the number that the log has
registered, so `cell add` still waits for every member. This deleted the 5 s wait, the gateways' count and the dispatchers' reports of active cells: 190 lines.

A running added cell used to correct a survivor that knew nothing of it. Now the command hears it and refuses ([OG2](bugs/OG2-low-cell-count-beside-running-cell.md)).

A wrong guess: the old rule that refuses changes while a fence may be lost could stay as it was. It also refused the registration of a cell that the operator had counted
but never added, for ever. Steps of an addition now pass (`TestCellThatARecoveryCountedCanStillBeAdded`).

## Feed cursors

The plan was for the cell to return the divergence offset of any cursor, as Kafka does. That works only for an ancestor. For a sibling, such as the restore of an older backup,
the cell has never seen the ID and cannot know where it forked. It answers with the start of the feed. A reader that wants the exact answer keeps one offset per history,
which also replaced the PostgreSQL sink's skipped ranges, their undoing and their back-filling by one loop (`FeedStatus.FindUnreadCursor`).

| option for a cursor without a history | result |
| --- | --- |
| accept it anywhere | existing sinks stay unprotected |
| refuse it | every reader breaks at the upgrade, most of which never meet a restore |
| **accept it in histories without a random ID, and at the start of the feed** | chosen. A reader that stores no history stops with an error after the next restore |

Random gap ends would have removed the collisions of the sink's primary key too. They were not tried, because the object store's generation markers need increasing gap ends.

The sink converts the offsets of 6f4d295 at its first start. Where 05b570c skipped a gap without a record, the sink's acknowledged offset in the cell shows whether this feed
was being copied. That needs no row of the table, which fixed PC4. Checked with the released binaries: a restore and a recovery by 6f4d295, an upgrade, two recoveries and
a restore gave 70 of 70 effects, each once.
