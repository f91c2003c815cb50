# Adding a cell

## The problem

A second cell needed a new cluster, because the cell count decided where a key lives. A cell at peak retains 5.2 billion outcomes, 2.6 TB, and a duplicate of any
of them must still find its original. Feeds, objects and request IDs also name their cell.

## What moves

These were compared by argument. Only the last was built.

| option | verdict |
| --- | --- |
| copy the records of the moved slots | No lasting cost, and it frees disk at once. But from one cell to two it sends 1.3 TB to each new member, about a day at the 17 MB/s of a busy link, by when they have expired anyway. It needs a second phase for unfinished requests with open intents, converts between two log clocks, and moves objects |
| hand over a Bloom filter | Spares most new keys the extra trip. It is 5 GB that the new cell must replicate, the existing filters cannot be split by slot, and a hit needs the whole lookup below anyway. It could be added later |
| the new leader asks the old one | Gateways stay simple. Leaders need links to each other, and must relay waiters, cancels and outcomes through two failovers. A stale gateway still needs a redirect |
| **nothing: the old owner logs a fence, and the gateway asks it first** | Chosen. The lookup is the one that resends already use, with a hash for the payload. For one retention period, moved slots pay one round trip without a commit, and need both cells |

Safety needs one fact: *fenced and absent* is permanent. So no two cells have to agree on a moment, and there is no transaction to resume. A gateway passes a cell only on that
cell's own word. Taking the newest chain of any cell, as it does for streams, is one of the model's broken rules.

The first design stopped accepting when the fence was proposed, which needs a state in which a leader can neither accept nor redirect. It is enough to switch at the commit: the accepts
that follow the fence in the log are in that leader's index, and in every successor's. Only the expiry has to wait for them, by one more entry.

Contiguous ranges over N+1 cells would also move slots between the old cells, in both directions over time. With a hash per added cell, owners only ascend. That also gives the gateway its lock order.

## When the lookups end

A command after a day would be forgotten, and the current `retention` says nothing about older outcomes. The leader waits until no moved request is unfinished, logs the highest expiry in its record
store, and logs again once its clock has passed that. One stream with a long retention therefore prolongs the lookups of all. Only the old cell has this fact, so a gateway that starts during its outage cannot pass it.

## What else names a cell

| case | what would happen | what does |
| --- | --- | --- |
| a slot moves during an upload | the old cell's sweep deletes a payload that the new one has accepted | a leader refuses another cell's object |
| a backup copies cell 0 before its fence, and the new cell later | the restored cell 0 accepts the new cell's keys again | a restore gives every cell every fence |
| a sink is down during the addition | the new cell trims its feed | the command registers the sinks first |
| the new cell's chain has a low version | nodes that hear only this cell ignore its changes | the command raises the version |
| the new log nodes hear their own leader first | the coordinator finds every other host faulty | no host greets an unregistered cell |
| a leader repeats its announcement to name the new cell | each host greets it again, which resets the host there | a host greets once per term. Member changes had that reset too |
| a forced recovery loses cell 0's fence | the command cannot be repeated, since the other cells refuse to give up theirs | it first copies the fence back from the new cell |

## Tests

The model runs the real `slot.Fence` and `slot.Ownership` between modelled cells. 10,000 seeds pass, with 170,629 redirects of a stale gateway. Its six broken rules are caught by seed 26.
Six mutants of the real code fail the model or a cluster test.

The audit passed at its first seed, and then failed 5 of 6 runs with two cells at 300 sessions/s. A gateway that had missed two additions redirected a call to an owner in between, where it had
no admission, and refused it with an empty code. The model has no admission, and could not see that. After the fix those seeds passed, as did 12 with one cell and 2 under the race detector.

## Under load

`vireo bench scenario add-cell`, 16 s, on eight cores that other work kept busy. No run violated a rule. The command took 0.1 to 0.6 s. The peak was not run here, and CPU per request was not compared:
a cluster without added cells does one more comparison per request in the leader, and an atomic load and a few comparisons in the gateway.

| workload, seed | on time during the change | remark |
| --- | --- | --- |
| `throughput` at 12,000/s, 1711 to 1713 | 96.7%, 100%, 99.8% | Every miss followed the start of the new nodes, and none the fence |
| the same, 1714; and from two cells to three, 1715 | 100%, 99.97% | after the change below |
| `reference` at 8,000/s, 1711 | 86.8% | it did not hold outside the change either |
| the same, 1714 and 1715 | 96.2%, 95.8% | after the change below; nor did these |
| `throughput` at 30,000/s on six workers, 1711 | 59.6% | overloaded from the start |

The guess was that the new leader's cold admission would refuse requests. It refused none at 12,000/s. The cost was elsewhere: the new log nodes became dispatchers 20 ms after they began to listen, and got three
stages while they were still starting. They now join only once their cell is registered. The stages still move then, and one can move twice, since the new leader is not yet known as one.

## Not done

- Removing a cell, or cancelling a registration.
- The Helm chart.
- A webhook sink fails at the new cell if its stream's `outcome_feed` has been turned off, since that cell never had the feed.
