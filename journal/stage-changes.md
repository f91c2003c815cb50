# Stage IDs and live changes of the stages

## The problem

A seventh stage needed a new cluster. A stage's position was its name in routes, timings, stored outcomes, the saved cost model, credit grants, plans and
the timeline's records. Cells apply a configuration one after another, and gateways, dispatchers and workers hear of it later, so a position that changes
would mean two stages at once.

## What an ID is

These were compared by argument. Only the last was built.

| option | verdict |
| --- | --- |
| the chain stays in order, and each stage gets an ID field | Every slice by position must be permuted at a change, and every grant, demand, summary, plan, model and timeline record needs IDs or a version |
| a change registers a whole new chain, with its own queues | Requests of the old and the new chain stop sharing batches, and every stage starts cold |
| **the list of stages is only appended to, and a stage has a position and can be inactive** | Chosen. The index is the ID, so stored data and all tables by index stay as they are, and only grow. A table of an older chain is a prefix |

The order is then needed in few places: the budgets' backward induction, admission's upstream queues, the workers' links, skips and displays. They use `route.Order`.
The simulator's reports of `reference` and `routes` (615 replicas, seed 7, 5 s) are identical before and after 00bbe54, byte for byte. CPU per request was not measured.

The prices:

- IDs are never reused, because outcomes, backups and timeline records can be kept for years. A route is a set of 32 bits, so a cluster can have 32 stages in its life.
- Timings are padded by ID. Each unused lower ID adds five bytes to an item and a stored outcome. An outcome whose IDs do not ascend also stores them, a byte each.
- The skip probabilities were encoded for 12 stages. They get a wider encoding only if a higher ID has skips, so older builds can still read all others.

## No stage without workers

A stream without `route` passes a new stage at once, and a worker of an unknown stage exits. Letting such workers wait would have hidden a misspelled
`--stage`. So `vireo config apply` makes two versions: the first registers the stage as inactive, which is also the state of a removed one, and cell 0 refuses
the second until a worker has joined. The other cells do not check, or a worker that exits between two cells would block every later change, revocations of tokens too.
One worker is enough, since the stage's cost is not known yet.

## Nodes that disagree

| case | what would happen | what does |
| --- | --- | --- |
| a host gets an item whose route has a stage that it does not know | it takes that stage to have no effect, and skips the checkpoint before it (P4) | it drops the item, and an inventory sends it again. A checkpoint before every unknown stage was written first, but skips needed a second such rule |
| a cell missed a change, so its versions are lower than cell 0's | a host that has the same version from cell 0 ignores the new stage | the chain with more stages is the newer one |
| a host with an old chain rejects a new stage's worker | the worker exits, with its running batch | it exits only if no host accepts it 1 s later |
| a backup copies one cell before a stage is added, and one after | the restore gives one ID to two stages | all cells start from the longest list |
| `vireo recover` loses a stage, and its ID is given to another | a dispatcher that kept running sends requests to the wrong workers | it closes that leader's link |
| an accept of disk format 1 lists no route | the request passes added stages too | added stages are marked |
| the order changes while a request is on its way to a skip | it skips the wrong stages | a target on its route is found there |

## Simulation

`TestStageChanges` changes the stages several times per run, under the usual faults. Seed 824 of the first 2,000 ran a stage twice without a fault: a changed route
removed a host from a worker's directory, and the worker forwarded a batch on the link that it was just closing. A plain change of route had the same race. A worker now
returns such outputs to its shard, and the 2,000 seeds pass.

Random faults catch two of the three mutants, at seeds 2 and 18. The host that runs a route with an unknown stage survived 400 seeds, and three versions of a directed test.
The guess that the wrong host was delayed was only part of it: nine of its ten chains had a checkpoint before the last stage, so the items came behind the new chain, on the leader's link.
`TestHostsWithAnOldChain` now uses chains without checkpoints.

## At peak

The simulator, patched to change the chain 2 s into 8 s of `reference`. The figures are the shares on time among all requests of the next 2 s. The added stage is `classify`, with all of its workers and a cold model.

| replicas, seed | no change | add | remove | swap with `extract` |
| --- | --- | --- | --- | --- |
| 662, 1701 | 99.93% | 99.95% | 99.96% | 99.93% |
| 662, 1702 | 99.95% | 99.98% | 99.94% | 99.96% |
| 625, 1703 | 99.93% | 99.36% | 99.96% | 99.95% |

No request was refused. At 625 replicas the cold stage made about 590 requests late, within 200 ms.

The three scenarios ran on real clusters only on eight cores that other work kept busy, so those runs test the promises and not the deadlines. None violated a rule.

| workload | on time during `add-stage`, `remove-stage` and `reorder-stages` |
| --- | --- |
| `demo`, seed 1701. Without a change it did not hold either (88.9% in the worst stream) | 99.44%, 99.85%, 98.95% |
| `demo` on two cells, with a paused follower and a killed leader during the change | 68%, 84%, 64% |
| `reference` at a quarter of its rate, overloaded from the start | 13%, 30%, 19% |

The first runs with faults ended at once: the first change raises the feature level, which needs an answer from every log node. The scenario now repeats the command, as an operator would.

## Not done

- A stage cannot change its effect or group under its name, so fusing a running chain needs new names.
- Requests of the old order get the budgets of the new one until they end.
- The simulated stages can swap only if they have no effect. The protocol simulation and an integration test reorder the others.
