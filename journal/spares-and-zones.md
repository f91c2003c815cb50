# Spares and zones

**Problem.** A log node that died stayed missing until a person replaced it, and the next failure stopped its cell. No node knew its failure domain.

## Who finds whom

| option | verdict |
| --- | --- |
| Leaders probe the spares of the topology | An idle spare would need a listener that refuses every other channel, and each leader a reloaded file |
| The spare reserves itself for a cell, which then adds it | A leader that dies between the two steps strands the spare |
| **The spare offers itself on a link to each log node, and joins the first cell that lists it** | Chosen. The existing replacement does the rest, and a cluster without spares sends nothing |

Two cells can list one spare. It joins one, and the other cancels after 5 s of silence. The spare's own log is its durable choice: a recovering node
stores its group before it sends a report. A spare without data may be a member that lost its disk, so it is available only after every cell's leader has answered.
A spare which starts while some cell has no leader first served no cell until that one was back. It now [waits for its timeout](bugs/COR13-spare-waits-for-unrelated-cell.md).

The timeout is the spare's flag, and travels in its offer. A field of the chain would have needed a change of every cell to set. `Chain` 71, `MemberState` 70 and 71,
`Member` 70 and `ServerGreeting` 70 stay unused. Silence is counted from the start of a term at the earliest, so it needs no logged state, and frequent elections postpone a replacement.

No file is rewritten after a replacement. The topology lists the spares, and a node without a link tries them as seeds of every cell.
A returned old member would be such a link, so it asks the spares too, and announces the members that it learns of.

If the only spare makes one zone hold a majority, it is still taken: before, the loss of any one node would stop the cell. `vireo status` warns.

## Shards

A zone cost for active shards that outweighed `activeCost` would put several stages on the few hosts of a small zone and leave others idle. So active shards
spread only between equally loaded hosts, and a stage whose active shards share a zone gets a standby in another. Log nodes in reserve are not used for that.

## Not built

Slow zones, zone faults, `plan --zones` and bytes across zones came [later](slow-zones.md).

- `--safe-to-stop zone:NAME` ignores the workers' capacity. Active shards are never exchanged between two stages to improve the spread.
- A member whose disk is stuck still answers, so no spare replaces it.

## Audit

An independent test killed, paused and cut off the spare, the leader and the third member during a replacement, under load and with the history checker.
It also covered wiped and reused spares, two cells, returning members, restarts of the whole cluster and a manual replacement. No history had a violation. Three commands were wrong:

- `member status` and `member resume` did not ask the spares, so a majority of spares could not be resumed after a power loss.
- A forced recovery cleared `IsSpare`, which `vireo cell add` reads.
- A restore for `vireo up` kept the addresses of the file's spares.

## Does a plan survive a zone?

`vireo plan --workload demo --survive-zone` advised 45 replicas for three zones, and four machines of 8 slots for four. Each zone was killed for good 2 s into a run, on fresh seeds.

| run | worst stream over the whole run, by zone | all streams, from 5 s after the loss |
| --- | --- | --- |
| `sim`, 45 replicas, 40 s, two seeds | **97.27%, 98.26%**; 99.97%, 99.91%; 99.79%, 99.83% | at least 99.96% |
| `sim`, four machines, 40 s | **98.63%**; 99.87%; 99.98%; 99.95% | at least 99.99% |
| `bench`, 45 replicas, 25 s, load average about 195 | 99.87%; 99.85%; 99.75% | 100.00% |
| the same earlier, load average about 240, beside a backlog of ten million | **96.18%; 86.01%; 28.34%** | 99.98%, 100.00%, **84.96%** |

The remaining fleet holds. In the simulator, the first zone costs 0.5 to 1.2 s at its loss. In the last row the second and third run already refused a quarter of all requests before the fault,
so they show the machine and not the plan. No run violated a rule of the checker.
