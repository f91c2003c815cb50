# Lasting partitions

## The problem

The protocol simulation passed 10,000 seeds at 4fdd9d6. Yet an [audit](audit-of-the-dispatchers.md) on real processes found three partitions
in which that version gave no result until the network healed: an isolated old leader, one of 14 dispatchers cut off, and a host cut off with its standby.

The simulation could not see them. Its safety rules held at all times, but it required progress only after the last fault had healed, and no
fault lasted more than 3 s. An outage that ends with its partition therefore passed, and no link ever reached the transport's 5 s timeout.

## The rule

Since 0be834f, a fifth of the runs with all faults cut any links of some nodes, in one or both directions, for 17.5 s. The other nodes reach each
other and every worker. Silent links time out after 5 s. All requests must end within 5 s of that, and three further waves within 2 s each, while the cut lasts.

Random cuts rarely leave a host its leaders but no shard of the next stage: the mutant whose items then wait for ever survived 2,000 seeds.
`TestHostsWithoutPeers` makes that cut directly, under the same rule.

## What failed with shards

Any change of the protocol changes the runs, so a seed holds only for its commit.

| commit | seeds | cause | fix |
| --- | --- | --- | --- |
| afd4175 | 1142, 1357, 2440, 2447, 2625, 2743 of 3,000 | A poison document crashed workers, which were charged to its stream. They restarted and joined another shard, so the first shard blocked the stream for a minute | a new link replaces an exited worker, whichever shard it joins |
| afd4175 | 845, 878, 2522 | All workers were back at the shard, and idle. But only a worker without completed batches counted as a replacement, which one that has lost only its link is not | the same |
| 87c58c1, with the corrected model | 7546 | A partition silenced three of a shard's four workers, and all three losses were charged to one stream. No replacement could connect. A power loss of a machine with three workers does the same | a worker whose link times out, or that outlasts its batch's timeout by 2 s, is charged to no stream |
| afd4175, d422db8 | 2283; 4225, 4786 of 5,000 | A host kept its items for a worker that had closed its link behind the partition. This was a defect of the simulated network: it forgot a connection once the dialling end had closed, so the other end never timed out. The transport closes either end after 5 s of silence | the model keeps a connection until both ends have closed. No rule, limit or random draw changed |

The first guess was that only the seeds with a poison document were blocked streams. Printing each shard's accounts and losses at the violation showed nine of the ten.
At 0d03aa4 the first 20,000 seeds pass. The last outcome follows the end of the last fault by 830 ms at p99, and by 2.95 s at most.

## Options

| for | option | result |
| --- | --- | --- |
| replacements | count the closed links that no new one has replaced, and cap the exited workers at that (8012c74) | It passed those nine seeds, and no blocked stream appeared in 5,000. But the count stays too high after a scale-down, and when a worker reconnects before its old link closes. Unit tests showed both. Removed |
| replacements | one event per new link, and one for a closed link whose worker already has another (44faf0d) | Chosen. It needs no count, and no guess from the completed batches |
| silent workers | let a blocked stream run one more batch at doubling intervals | Not built: a poison stream would take the last workers of a small pool that restarts slowly |
| silent workers | acquit the stream when the batch is abandoned, 0.5 s after its timeout | Not built: a worker gives a hung handler 1 s before it exits, and with a long timeout the link closes first |
| silent workers | acquit it on a link timeout, or 2 s after the batch's timeout (8e79be4) | Chosen. A document that freezes a whole machine is then limited only by its attempts |

## The backoff of resends

ca9e9ce doubles the delay of a request's resends, up to 10 s, for outages of the object store. It also counted the losses of hosts. No seed failed by it,
but in a unit test the fourth lost host already delayed the resend. The count now starts again at a checkpoint, and when a request goes missing in the quick inventories after a host's loss.

## What remains

Both were [fixed later](platform-faults-and-attempts.md).

- Three workers whose processes are killed while they run one stream's retries, and that are never replaced, look like the work of a poison document.
  They can block that stream at their shard for up to a minute.
- A host that answers the leaders but is cut off from the workers keeps its requests until those links time out.
