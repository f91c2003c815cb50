# Fused stages

Superseded by [spans](machines.md#several-stages-on-one-machine), which have replaced this code. The measurements are those of fused groups.

## Problem

On separate machines a hop costs about 2.6 ms, with a long tail. Six of them take much of a 150 ms deadline's slack, so batches
shrink and the fleet grows. A group of adjacent stages that one worker runs costs one hop.

## What it gains

`vireo sim --workload reference --fuse GROUPS --round-trip 2.6ms --commit-delay 6ms --jitter 0.45 --warmup 5s --duration 12s
--runs 2 --seed 11 --find-minimum`, with one cell and the simulator from before the dispatchers:

| groups | hops | replicas |
| --- | --- | --- |
| none | 6 | 717 |
| `decode..scan` | 5 | 678 |
| `decode..scan,extract..classify` | 4 | 657 |
| `decode..classify` | 3 | 650 |
| `scan..redact` | 3 | 643 |
| `decode..extract,classify..redact` | 3 | 635 |
| `decode..scan,extract..redact` | 3 | 632 |
| `decode..redact` | 2 | 634 |

Two groups do as well as one group of five, so a machine need host only three stages. One batch size for five stages probably costs
what the last hop saves. `vireo plan`, with its harder seeds, gives 745 and 664 for the first and last rows.

## Which groups

A chain of 12 stages has 2,048 groupings, and one search takes a minute. The first guess was to advise the longest groups always. The
alternative ranks groupings with the closed-form model that already divides a fleet, plus two round trips per hop, joins the best pair
of neighbours until none is left, and simulates the lowest estimate on that path. Both were compared with a search of every grouping, on the
`random-N` workloads below 84 that have 2 to 15 groupings and finished within the time allowed (same delays, one seed, tolerance 1.5%; two more
were infeasible with any groups). The constant of two round trips was not tuned.

| N | no groups | longest | by estimate | best of all groups |
| --- | --- | --- | --- | --- |
| 1 | 477 | 469 | 478 | 465 |
| 3 | 219 | 217 | 217 | 210 |
| 16 | 107 | 106 | 105 | 105 |
| 19 | 452 | 546 | 446 | 446 |
| 28 | 778 | 948 | 780 | 780 |
| 30 | 72 | 74 | 70 | 70 |
| 34 | 318 | 333 | 318 | 318 |
| 42 | 124 | 124 | 124 | 124 |
| 45 | 1,051 | 1,059 | 1,047 | 1,047 |
| 65 | 21 | 26 | 20 | 20 |
| 71 | 513 | infeasible | infeasible | 549 |
| 72 | 211 | 207 | 207 | 207 |

The longest groups cost up to 24% more than none. The estimate found the best groups in 9 of 12, was 3% off in two, and failed in one,
where no grouping helps. Most of these chains gain under 3%, so `plan` simulates before it advises. It gives no advice when the groups that it chose are infeasible.

## Semantics

| choice | why |
| --- | --- |
| A retry runs the whole group again | Resuming in the middle needs a queue per member, or batches whose items start at different stages. Retries are rare |
| No `at_most_once` member | It follows from the row above. It also lets a worker return a batch as unstarted when a later member's service is down, which uses up no attempt |
| Log records keep stage indexes | Stored data, the effect feed and the history checker needed no change |
| Groups are fixed at bootstrap | A checkpoint could otherwise lie inside a new group. The cost: an existing cluster cannot fuse |
| A group of one stage is an error | It is nearly always a misspelt name |
| One `replica_sigma` draw per fused replica | Independent draws would average out slow machines and flatter fusing |
| `--member NAME` starts a set of service flags | Lists of values by position are unreadable with five settings per stage |

## The size of a result

Outputs were limited to half a frame, but error messages were not counted. 65,536 errors of 1 KiB closed the link on every attempt.
They count now, and a result may fill 48 MiB of the 64 MiB frame; the rest covers headers and a short message for each item that did not fit.

Items that do not fit are in doubt, and run again in smaller batches. At an `at_most_once` stage that lost a good result, so its batches are capped at
192 items. Capping every stage by its worst case would have allowed 96 items for a transactional stage whose real results are a few bytes. Splitting a result
over frames needs reassembly with no bound on memory.
