# Audit of the live changes

Since e93dc19, stages and cells can be added live, canaries exist, attempts count differently, and steering gathers traffic at one shard. A model that wrote
none of that code checked the [same promises](audit-of-the-shards.md#method) again, and these:

| promise | the record must show |
| --- | --- |
| stage changes | each request follows, and its outcome lists, the route of one chain that was current during its accept. None is unfinished after a stage of its route has drained |
| canaries | no run of an unlisted stream on a canary |
| attempts | under link faults, no healthy request ends as `attempts_exhausted`, or as `effect_unknown` at an `idempotent` stage. Every poison document ends |
| added cells | one request ID and outcome per key, and one record in the feeds, while a third of the calls repeat earlier keys |

No run lost an accepted request, accepted a key twice, changed an outcome or repeated an effect.

## Faults found, all fixed

| fault | how it showed | fix |
| --- | --- | --- |
| A new cell accepted requests with an outdated route, after `vireo config apply` had succeeded. The change had completed while `vireo cell add` waited, and an inactive cell gets none | 24 violations in a run that raced the two commands | a02aaeb copies the settings again before cell 0's swap |
| A healthy canary's outputs counted as failures if it sent them straight to the next stage | No rule saw it. A `vireo status` that was read for another reason showed 2,084 of 2,467 attempts as failed. The canary's own test has one stage | 3ad47c1 |
| A host whose chain lacked a new stream took it for the last one, so a canary of that stream could run it | by reading, and then in a unit test | 3ad47c1 |

## Runs

All ran on real processes, at 60 to 3,000 calls/s, on 16 cores that other work shared. The load average was 10 to 100.

| commit | scenario | runs | passed | requests |
| --- | --- | --- | --- | --- |
| 3ef7a5f | stage changes under faults, with four modes, routes, cancels, skips and canaries; one or two cells | 10 | 9 | 101,171 |
| | stages with three and two active shards: link faults, crashing documents, loss of the preferred shard, canaries | 4 | 3 | 98,052 |
| | canaries under random faults, and canaries that crash at every batch | 2 | 2 | 30,006 |
| | the data of a killed 4fdd9d6, and its backup, each followed by random faults | 2 | 2 | 15,433 |
| 1197d0a | two cells added under random faults, with the command killed 117 times; once on 4fdd9d6's data, followed by a restore | 3 | 3 | 75,050 |
| | shards: flapping links, batches of 300 ms, hanging documents, canaries | 4 | 4 | 32,369 |
| | stage changes while a cell is registered, and during its activation | 3 | 0 | |
| 3ad47c1 | the same | 2 | 1 | 12,592 |
| | the six audits of `integration/audit` | 6 | 6 | 5,536 |
| a02aaeb | stage changes that race the addition of cells | 6 | 6 | 32,719 |
| | stage changes with two active shards, and after an upgrade from 4fdd9d6; two audits on two cores | 6 | 6 | 21,660 |
| | added cells with only short retentions, so that the lookups at previous owners end | 4 | 4 | 52,258 |
| | random and lasting dispatch faults, planned restarts | 3 | 2 | 55,469 |
| | log faults, old and empty disks, power loss, no faults, overload | 6 | 5 | 516,588 |
| **f70dffe**, the last | stage changes, added cells, both at once, shards, canaries, crashing documents, 4fdd9d6's data and backup, dispatch and log faults | 21 | 21 | 289,960 |

| failed runs | symptom | cause |
| --- | --- | --- |
| 1 | an outdated route | the first fault above |
| 2 | the harness waited for workers or shards | It expected a canary to count as a whole worker |
| 3 | it waited for a new cell's workers | It had registered the cell without copying the settings, so no host greeted that cell |
| 1 | one of 4,102 cancels was recorded 52 ms after its deadline with `Late: false` | Not traced. The SDK reads the clock as the call returns, so the harness was probably preempted before it read its own |
| 1 | 97.98% on time at five times the load | Not traced, at a load average of 28. Three further runs gave 99.91% to 99.94%, and three of e93dc19 between them 95.10% to 99.64% |

Two runs show that the new rules can fail. On e93dc19, the link faults exhausted the attempts of one healthy request in 12,142. A build whose resends follow the stream's new route
broke the route rule, but for only one request in 1,558, so the protocol simulation remains the stronger check of that.

## Observations

- Each of 26 crashing documents ended after 4 or 5 runs. Each of 13 hanging ones took 9 or 12 runs on 100 workers, as at e93dc19.
- A canary with a share of 0.3 ran 30% to 31% of its stream under link faults, and 23% to 25% while nodes also crashed.
- With its siblings 4 ms slower, the preferred of three shards held 36 to 41 of 100 workers, which were mostly idle. After it was killed or paused, every earlier request had
  ended within 0.6 s. After a cut from its workers that took 0.7, 1.1, 1.3 and 5.0 s, against 4 to 7 s in the last audit. The slowest was not traced. It matches
  the link timeout, which a cancelled request in a batch [still waits for](../docs/dispatch.md#limits).

## Changed tests

Each was read, and where a mutant is named, run against it.

| change | verdict |
| --- | --- |
| `TestHostWithoutWorkers` exempts intents and cancelled requests, and waits for a backlog | Sound. The guarantees make both wait for a batch that may be running, and they must still end. Builds without pings, with pings every 2 s, and without copies each fail 11 or 12 of its 30 seeds |
| `attemptCount` rose from 3 to 4 | Sound. The count is still exact: it fails if the first loss counts, and if none does |
| a worker may forward to any other stage, not only a later one | Sound, since IDs no longer give the order. The checkpoint rule still guards the external stages. No unit test covered the check, and one now does |
| a restore accepts a file with other stages | Sound. Effects and groups stay fixed, requests keep their routes, and the command prints the changes. Unlike `vireo config apply`, it cannot check that a new stage has workers |
| the steering test's shares | Sound. The documented formula gives 0.003, about 0.07 and 0.39, and builds without the penalty or its limit fail. Those that ignore the worker count, or forget the penalty at a new roster, passed; two new tests catch them |

## Not covered

- Separate machines, packet loss, clock jumps and the target load.
- On real processes: changes of fused groups, uploads or `vireo recover` during the addition of a cell, and the PostgreSQL sink.
