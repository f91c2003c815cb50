# Missing nodes

**Problem.** A leader counted the dispatchers whose links it had lost, in memory and for an hour. A failover turned the dashboard green while a
dispatcher was dead, nothing named the node, and gateways were not tracked at all.

| where the expectation lives | result |
| --- | --- |
| A list in the cluster file | Rejected. Dispatchers and gateways register themselves, and an autoscaler edits no file |
| Prometheus, as a maximum over an hour | What the alert did. It forgot after an hour, fired after a deliberate removal, and named nothing |
| The timeline's records | Rejected. They expire after 7 days, are keyed by wall clock, and would repeat the list each second |
| **One value in the ledger, replaced at each change** | Chosen. It is opaque to the ledger, and is in snapshots and backups |

**Names that never return.** A timeout would hide a dead machine, so a new name replaces a node that has left, if it is [a generated one](bugs/AG2-scale-up-erases-missing-node.md). Replacing the oldest missing one
fails for a rolling update: the successor of a drained node would erase a crash. Preferring drained nodes fails too: after a scale-down, a crashed
pod's replacement would take the drained entry. Replacing **the node that left last** handles both. A replaced node that returns counts as a new name,
which corrects a wrong choice while nodes reconnect after a failover. A rolling update that starts its new pod first still erases one missing node: by
counts alone it equals a replacement and then a scale-down.

**Drains.** A leader learned of a dispatcher's drain from the answer to a probe. An idle dispatcher is probed every 100 ms and can exit after 60 ms, so it now
announces the drain at once. A node that reaches no leader before it exits is reported as missing. An election is no such case: a gateway and a dispatcher
that got SIGTERM as the leader was killed were recorded as drained, and so was a dispatcher during 4 s without a majority.

**Several cells** each keep a list, and readers use the coordinator's. A union would report a node for ever because one cell missed its drain.

**Workers** are not in the list. Leaders know only their number, and the desired replicas, which follow from the load, already outlive a term.
The list's roles are strings, so machines can join it once they announce names to a leader.

## The page

Rendering replaced every element, which cleared a selection, so it paused while text was selected and left 100.00% on screen during an outage.
Greying the page would have added a third state. Updating nodes in place removed the pause and the tracking of the pointer.

## Workers

Nothing named a worker: hosts reported only counts, so a dead machine left one event and, two minutes later, no trace.

| option | verdict |
| --- | --- |
| names in each answer to a probe | rejected without a run: probes come many times a second, and a list of 1,000 machines has about 60 KB |
| the gateway remembers names | rejected: gateways would disagree, and a restart would erase the warning, as a failover did above |
| each leader polls its hosts twice a second with a hash of their last list, and logs the workers in its node list | chosen. An unchanged list costs a few bytes, and hosts with the same hash are merged once. The simulator does not poll, so its baselines do not move |

`Leave.is_final` could not mark a drain: it also follows an unready handler, and a worker between two shards sends none. So a worker announces its drain to all hosts.
They keep it for a minute, and likewise a move to another partition. A leader that polls no host in that minute takes the worker for missing.

A new worker replaces no missing one, because the balancer answers a loss by moving a worker from another partition, which would erase the name.
Since pods return under new names, a missing worker expires after an hour instead.

One run with 400 streams, two partitions, three zones and 24 machines in a browser named the delayed zone, and a killed worker, dispatcher and leader. It found three errors that the fake cells had hidden:
a missing node lost its zone, a silent cell halved the counts without a note, and a background stream was listed as above its reservation.
With machines, the stage named for `overloaded` is still arbitrary among those that share the slots.

## An independent test in a browser

Two partitions of a cell each, with Chromium open through killed, frozen and drained workers, the loss of each leader, restarts of the cluster, a cancellation and the removal of a stage.
The lists of nodes, backlogs and partitions were right at each step. A removed stage's dead workers stay listed while it has a request or a worker, and then leave, also across a failover.

Two explanations were wrong, and are fixed. A held stage was an "outage" whose "handler hangs or fails", and nothing said that it was held.
A background stream's refusals were explained by its reservation and the stages' replicas, neither of which applies to it.
