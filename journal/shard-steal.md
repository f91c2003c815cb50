# Shards and CPU steal

**Problem.** Leaders [leave a machine whose hypervisor withholds its CPUs](leader-health.md#the-present-steal-squared), but shards did not. They moved only once their answers were slow enough to impair the link, and then to the first idle host by name.
In [set 8 on VMs](machines-on-vms.md), the last stage stayed for 25 s on a dispatcher that waited for 1.8 of its 3 cores, beside one that waited for 0.05. In another run five stages moved to the worst of the six hosts.
The 150 ms streams had a p99 of 650 to 1,560 ms in such runs, against 160 to 210 in the others. Senders do steer away from a slow shard, but its sibling then carries the whole stage, and saturates.

Each host now reports its steal ratio, averaged over about a second.

| option | result |
| --- | --- |
| a term of 10 × ratio² in a host's cost, so that a shard at 0.55 also leaves for a host with another stage (d8943051) | [Set 9](machines-on-vms.md): it wins three pairs of seven. In its worst run four of six hosts had steal, so both groups of stages gathered on the other two. Those saturated, 22% were refused, and roles moved 19 times |
| the same term with a cap below the cost of another stage | Not built. The cap leaves no room between the least gain of a move and that cost, and the term's noise would decide ties on one machine |
| **a separate step: only to a host with no more other work, and only if ratio² is at least 3 times the target's, plus 0.1** | Chosen. It has the form of the leaders' rule, and hosts that share a machine never meet it |

**Wrong guess:** that a shard at a ratio of 0.55 is worth less than half of a quiet host. Two groups of stages need more than a machine of three cores has, with its tunnel.
An idle host's ratio overstates what it would be under load, which errs toward staying.

**The chosen rule has no measured gain of its own.** Its four pairs in [set 11](machines-on-vms.md) met dispatchers with little steal: it won three by 0.02 to 0.5 points and lost one by 1.8. We keep it for the runs of sets 8 and 9
in which a shard stayed on a starved host beside an idle quiet one, which had 56 to 89% of their tight requests on time.
