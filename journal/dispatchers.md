# A dispatcher per stage

**Problem.** A cell was both a shard of the log and a pool of workers, and its leader carried all six stages. On separate machines
no number of cells held the reference ([separate-machines.md](separate-machines.md)): few cells saturate their leaders, and many split the pool.

**Choice.** Cells shard only the log. Each stage has one dispatcher, with one queue and one pool for all cells. The measurements on
machines are in [dispatch-on-machines.md](dispatch-on-machines.md), and the faults that simulation found in [dispatch-simulation.md](dispatch-simulation.md).

## The decisions

| question | options | choice, and why |
| --- | --- | --- |
| Where does a worker send its outputs? | A: back to its dispatcher, which passes them on. B: to the next stage's dispatcher | B. It saves a one-way trip per stage, and won in the [skeleton](dispatcher-skeleton.md). A came first, and remains the path for failures, early exits and routes that skip a stage |
| How is a lost request found? | a timeout per request with backoff; acknowledgements from downstream to each worker; an inventory | An inventory. A timeout cannot tell a backlog from a loss, and resends during a backlog deepen it. Acknowledgements to workers add a packet per batch to the machine whose limit is packets. An inventory costs one message per host every 0.5 s, and also gives a new leader its predecessor's work in flight |
| What does a lost dispatcher cost? | its predecessor keeps items until they have moved on; recompute from the checkpoint | Recompute. With B the predecessor never holds the outputs. The price shows in a power loss: 3 s below 99% at 98% utilization |
| Who places the stages? | a logged placement; an election among hosts; the leader of the lowest cell that the hosts hear | The last. Two dispatchers of a stage must be safe anyway, so placement needs no consensus: versions merge by maximum, and a worker obeys the newest claim |
| `at_most_once` | an intent per item with a nonce per batch | As planned. A request with an open intent is never resent |
| Planned leader change | keep the handover of queues and batches; delete it | Deleted. The dispatchers keep their work and repeat unacknowledged reports, so a transfer is a plain Raft transfer, and waits for no batch |
| Several dispatchers per stage | | Not built. One carries the reference, at 60 to 85% of a thread |

The simulator runs the same `Leader`, `Dispatcher` and worker `Session` as the nodes. That made it about 2.5 times slower.

## Wrong guesses

- **"A duplicate costs work and nothing else", so receivers need not look for them.** On machines, a saturated host answered its probes
  late, because they waited behind up to 16 MiB of items. It was declared silent, its stage moved, and the replay saturated the next host.
  One run reached 250,000 items/s for 60,000 requests/s, and 1.3% on time. The same happened on one overloaded machine, where 69,000 requests
  became 460,000 queued items. Now any message shows that a host is alive, a window is 4 MiB, a stage holds one copy of a request, and the silence timeout
  backs off. `TestSaturatedLinksCauseNoRepeatedWork` fails on the code before that.
- **A round trip from the coordinator rates a host.** It mostly measures the coordinator, which is a busy leader: 6 to 7 ms to good idle hosts and 8 to 10 ms to
  the worst, while loaded hops were 2.5 to 3 ms. A host now reports its own hop.
- **Moves are cheap, so steer eagerly.** Each change of standby costs a TLS handshake with the workers of two stages. Eager steering gave 67.8% and 73.9% on time,
  against 82.2% without any. A change now waits until its gain, summed over time, has paid for it.
