# An audit of the dispatchers

An independent check after the dispatchers, the new admission, routes, cancellation, fused stages and automatic restarts had landed, by a model
that wrote none of them. It ran the brief's cases and its black-box fault harness unchanged, and a copy of that harness with scenarios for the
new features. The machine had 32 cores and a load average of 60 to 310 throughout, so times here are pessimistic. Every run is listed.

No run of the product lost an accepted request, gave a second outcome, repeated an effect or left a late result unflagged: 76 runs and 6.5 million
accepted requests. One outage was found and fixed. The checks of speed pass or fail with the machine's load, and still need an idle machine.

## Promises and their checks

| promise of docs/guarantees.md | check of the clients' and stages' record |
| --- | --- |
| P1: one durable outcome, from every stage of the route | every key is read back, in some scenarios from every member; a result names its executions; no stage off the route runs |
| keys, conflicts and retention | duplicates, conflicting payloads, and keys that expire after 3 s |
| P2: a refusal is fast and never runs; P5: 99% on time | `overload`, `steady`, `stuck-stage` |
| P3: late results are flagged | kernel receive timestamps, with paused gateways |
| P4: no effect twice, and one execution | every handler call and the whole feed of each cell |
| cancellation and `fail_late` | an `at_most_once` stage that ran is listed; the feed has exactly the listed stages' effects; without faults no stage starts after the outcome |
| a connected majority serves | no accept, or no result, for 15 s is an outage |

Not checked: backup and restore, outcome feeds, `skip_to`, changed routes, upgrades, one-way partitions and security.

## The cases

All eleven meet their expectation at `0ac97b6` and at `5adc14b`, and so does the variant `memory`. At `805fb03` the burst, both `failing_` cases and
`late-not-refused` (334 late) ran again, and meet it too.

| case | figure at `5adc14b` |
| --- | --- |
| `client_after_fork`, `gateway_restart_behind_nginx`, `burst_on_idle_fleet`, `large_documents_stay_refused`, `failing_neighbour`, `sticky_error_spreads` | 0 |
| `failing_batches_are_admitted` | 8% late against a limit of 10% (7% at `0ac97b6`); `memory` 0% (4%) |
| `plan_gives_up_on_bursty_trace` | 16 replicas |
| `late-not-refused` | 22,122 refused, 182 late of 180,027 |
| `stalls`, `slow-stage` | 25 and 3 replicas, as for `fifo` |

## The unchanged harness

| commit | runs | result |
| --- | --- | --- |
| `0ac97b6` | all 34 scenarios | 32 pass; `power-loss-3` and `leader-lost-during-rebuild-5` fail |
| `0ac97b6` | `leader-lost-during-rebuild-5` again, since it had not started | passes |
| `5adc14b` | four `random`, two `power-loss`, `leader-lost-during-rebuild-5`, `steady-3`, `handover-with-slow-batch-3` twice | pass |
| `5adc14b` | `overload-3` | fails |
| `805fb03`, after another change of admission | `random-3`, `stuck-stage-3`, `steady-5` | pass |
| `805fb03` | `overload-3`, `steady-3` | fail |

- **`power-loss-3`**, rule `crash`, at a load of 228: a log node exited with an I/O error, as documented for a failed write. The harness sends SIGSTOP
  and shuts the file system down without waiting for the threads to stop, which is the likely cause: while a main thread was in `fdatasync`, another thread ran for up
  to 1.4 ms after SIGSTOP, in a test at a tenth of that load. The record had no violation. The copy waits.
- **`leader-lost-during-rebuild-5`**: a log node's port was in use at the first start. `reserveAddress` leaves its listener open when it draws a port
  twice, which would explain it. That happens in 0.2% of starts with seven addresses; it was not reproduced.
- **`overload-3`**: at five times the load 99% must be on time. It had 99.87% at `0ac97b6` and 98.74% at `5adc14b`. At `805fb03`, while the load rose from 62 to 147,
  it had 96.24%, 87.13% below capacity, and refusals of 15 ms at p99; **`steady-3`** then refused 2,067 calls, in 28 ms at p99. To tell the machine from a regression, the
  first and the last build ran side by side three times. They fail and pass together, so the load is the likely cause. **Open:** run both on an idle machine.

  | on time; p99 of refusals | first pair | second | third |
  | --- | --- | --- | --- |
  | `0ac97b6` | 97.10%; 14.7 ms: fails | 99.97%; 5.6 ms | 99.86%; 5.0 ms |
  | `805fb03` | 98.03%; 17.2 ms: fails | 99.96%; 7.4 ms | 99.65%; 5.8 ms |

In `handover-with-slow-batch-3` results paused for 0.51 s at `0ac97b6`, and for 0.04 and 0.03 s at `5adc14b`. In the last run the old leader was listening again
0.84 s after it gave up the leadership. A node that itself dispatches the slow `at_most_once` batch waits for it, for up to 15 s; these runs did not show that.

## New scenarios

| scenario | faults | at `0ac97b6` | later |
| --- | --- | --- | --- |
| `dispatcher-faults` | the dedicated host of an `at_most_once` stage is stopped, killed, paused, and cut from log nodes, workers or peers | passes | passes at `5adc14b` |
| `dispatcher-random`, `routes-random`, `fused-random` | up to four overlapping faults of hosts, workers and gateways | pass | |
| `cancellation-race` | none; a fifth of the SDK's requests is cancelled 0 to 150 ms after its accept | passes | |
| `cancellation-random` | both of the above | passes | seed 2 passes at `0705721` |
| `combined-random` | two cells, seven dispatchers, routes, groups and cancellation | passes | passes at `0705721` (seed 2) and `5adc14b` |
| `four-of-five` | five members reboot; one stays absent and one has an old disk. Three must not elect, and four must | passes | |
| `random-reboot`, `power-loss-reboot` | the harness's own, with witnesses deleted, which the original never does | the first passes | the second passes at `0705721` |
| `two-cells` | a leader or a whole cell is killed, paused or cut off; the cells are cut from each other | **outage** | passes with the fix |
| `cell-partitions` | the last of those, ten times | | below |

As a control, a build that ignores open intents failed both scenarios that it ran, with `P4-at-most-once` (35 requests) and `P1-unfinished`.

A dispatcher that is cut only from its workers keeps its stages for 5 to 6 s, until the links time out. That is within the harness's limit, and now in the docs.

## The outage: a partition between cells

With two cells cut from each other, and workers and gateways that reach both, neither cell gave a result until the partition healed 31 s later. Each
side had a coordinator, and each moved only the stages that it had lost. Workers obey the newest claim, so they served cell 0 at two stages and
cell 1 at three. Before the dispatchers, cells shared no workers and this could not happen.

| option | partitions of ten with no result for 15 s |
| --- | --- |
| a coordinator that misses a cell claims all stages again, with a version that ranks its side | 5 |
| that, and a host that misses a cell tells its workers to ask their own log nodes too (chosen) | 0; longest gap 2.6 s. With longer partitions, at `0705721`: 0; 2.1 s |

The first guess was that ranking would be enough. It is not, because a worker closes its links to hosts that its newest directory omits, and so never sees
the winning claim. Rejected on paper: workers that prefer the host that hears the lowest cell would stay with a paused cell 0 for the 5 s of a link's
timeout, instead of 0.5 s.

The other side's cells still refuse until the partition heals, and the winner is sure to be served only if each stage has a worker whose `--cell` is on its side.
The dispatch simulation missed this because it requires progress only after all faults have ended. It passes 3,000 seeds with the fix.

## On a machine without other work

At `292c6df`, `overload-3` and `steady-3` ran once each and passed, with 8 and 14 s of steal. At five times the load, 99.86% of accepted requests were on time
after the first 3 s, and 95.96% in them. Refusals took 1.8 ms at p99.
