# Desired replicas for loose deadlines

The estimate for tight deadlines is in [planned changes](planned-changes.md). It is unchanged.

## Problem

`desired_replicas` smoothed arrivals over at most 2 s, whatever their deadlines. 40,000 requests of 40 ms with deadlines of eight hours
are 0.06 of a replica, yet raised it from 2 to 145. It then fell to the minimum with the queue full, so that a fleet with an upper limit left accepted requests late.

## Design

For requests with a deadline of 17 s or more, the demand is the largest ratio, over all horizons, of the accepted and expected work that is due
within a horizon to its length ([rules](../docs/scheduling.md#autoscaling)). The accepted part has no history, so a new leader has it at once.

| question | choice | rejected |
| --- | --- | --- |
| what stages report | counts by due time, stream, type and size class, at most 256 groups | admission's classes: they have the deadline but not the time left, and no route |
| who predicts later stages | the planner, on each sample | the stage at enqueue: later stages may be cold then, and only the leader knows the parts of a split |
| expected work | the lower of the rates over 5 s and over half of the class's deadline | none: the backlog of a steady stream would settle at its whole deadline, where admission refuses. The long mean alone: it asks for replicas for hours after an import |
| where arrivals count | work that reached the stage, plus the change of what waits before it | at each stage: every stage would add the lag of its own mean |
| start-up delay | requests are due before their deadline, by a margin | a model of starting replicas: the scheduler cannot see them |
| tight deadlines | the peak of arrivals, as before | the ratio for all: their work is gone before a replica starts |

The rejected options in this table were reasoned about, not measured. So the old formula was not deleted: it now covers only tight requests, and the two demands add up.

## Closed loop

`go test ./internal/planning/sim -run MeetsLoose -v -all-patterns -fixed-fleet`, one seed. Three stages of 100, 400 and 200 ms. The autoscaler acts every 15 s,
keeps a count for 60 s and has no upper limit. Replicas take 60 s to start, which counts as replica time. Clients do not retry. "Fixed" is the smallest fleet
in proportion 1:4:2 that has 99% of every stream's offered requests on time. All patterns but `backlog-cold` and `steady-minute` have a stream with a deadline of 8 s.

| pattern | replica-hours: old | new | fixed | peak: old | new | refused: old | new | replica-hours without admission: old | new |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `backlog`, 20 min | 8.37 | 2.59 | 3.61 | 181 | 14 | 18.1% | 18.2% | 10.14 | 2.88 |
| the same, two cells | 8.71 | 2.66 | 3.61 | 165 | 14 | 15.5% | 15.4% | 9.92 | 2.85 |
| the same, leader killed | 8.36 | 2.50 | 3.61 | 181 | 14 | 18.1% | 18.2% | 10.16 | 2.78 |
| `backlog-cold` | 4.11 or more | 1.57 | 2.17 | 87 | 11 | 32.7% | 30.3% | 4.34 or more | 1.73 |
| `three-backlogs`, 5 to 40 min | 16.32 | 5.53 | 6.94 | 168 | 16 | 4.7% | 4.2% | 15.87 | 5.56 |
| `step`, 10 min | 9.36 | 6.61 | 7.08 | 50 | 26 | 0.9% | 0.9% | 9.23 | 6.52 |
| `bursts`, 4 min, every 5 min | 7.07 | 3.70 | **2.92** | 38 | 14 | 23.0% | 24.3% | 8.57 | 4.51 |
| `steady-minute` | 5.19 | 4.67 | **4.25** | 23 | 21 | 0 | 0 | 5.16 | 4.66 |
| `day` | 18.18 | 15.73 | 18.00 | 85 | 25 | 5.1% | 1.0% | 21.65 | 15.85 |

In every run each stream had at least 99.8% of its accepted requests on time, under both signals. Without an upper limit the old one finishes a backlog with a huge fleet.

The built-in workload `day`, with `--autoscale --replicas 3,8,4`:

| fleet | replica-hours | worst stream, of offered |
| --- | --- | --- |
| new signal | 33.6 | 99.94% |
| old signal | 35.5 | 99.99% |
| fixed at 43 | 42.6 | 99.99% |
| fixed at 36 | 35.7 | 93.10% |

The batches themselves took 26.7 replica-hours.

### Against the best fixed fleet for each period

The goal was 99% on time in every stream, within 15% of that fleet. The autoscaler took 18% more, until [loose work ran between the bursts](#loose-work-between-the-bursts).
The day was cut into six periods of 600 s, and `sim --find-minimum` searched each with one seed. That favours the fixed fleets: they pay for no start-up,
queues may drain after their period, and the import is spread evenly until its last deadline.

| fleet | mean replicas | worst stream, of offered |
| --- | --- | --- |
| best fixed for each period: 13, 28, 40, 40, 33, 17 | 28.5 | 99.49% |
| autoscaler, import with `class: background`, seeds 1 to 3 | 33.6, 33.8, 33.7 | 99.99% |
| autoscaler, import as an ordinary stream | 33.9, 34.0, 33.9 | **98.31%**, 99.99%, 99.99% |
| background import; decisions each second, start delay and window of 2.5 s | 31.8 | 99.99% |
| background import; the day in four hours | 33.0 | 99.99% |
| a chain per team, best for each period: 19, 36, 50, 46, 37, 19 | 34.5 | 99.00% |
| fixed all day: shared, and a chain per team (both searches were stopped early) | 40, and 66 | 99.99%, 99.62% |
| `bench`, the day in half an hour, background import | 35.4 | 99.87% |
| the same, import as an ordinary stream | 35.1 | **86.12%** |

The delays explain 7 of the 18 points. In a day of one hour, a start of 60 s stands for 24 minutes. The rest was not traced; the signal's headroom for tight requests is the likely cause.
An ordinary import is refused while the night's fleet grows, since admission counts only the workers that run.
Each `bench` row is one run, on a machine with a load average of 100 to 500. Neither violated a rule of the checker.

On a real cluster of two stages, 40,000 requests with deadlines of eight hours left each stage at one desired replica. Eight workers under an autoscaler
finished 2,000 requests of 0.5 s with a deadline of 180 s, none late.

### Loose work between the bursts

The signal added the loose work to the *peak* of the tight arrivals, although loose work waits during a peak and runs after it. `vireo sim --workload day --autoscale`, whose import is now a background stream:

| tight demand that loose work adds to | mean replicas, seeds 911 and 912 | above the fixed fleets' 28.5 |
| --- | --- | --- |
| the peak | 33.5, 33.8 | 18% |
| the peak, with the larger of two headrooms in place of one for the sum | 33.0, 33.3 | 16% |
| that, and the mean of 30 s | 29.9, 30.4 | 6% |
| that, and the highest mean of three windows of 10 s, which follows a step sooner | 30.9, 31.3 | 9% |
| **those windows with the old headroom, and the peak beside background work** (seeds 951 to 953) | 31.8, 31.7, 31.9 | 11 to 12% |

Every stream had at least 99.94% on time. The fixed fleets were not searched again. Chains with only tight or only loose requests get the same signal as before.

**Wrong guess:** that a backlog could use the same gaps. Workers stay ready for the tight streams, so on pools of about four workers, the fourth row cut a background stream from 93.9% on time to 76.2%. Hence the exception.
Other workloads, with one seed each:

| workload | replica-hours before | after | worst stream before | after |
| --- | --- | --- | --- | --- |
| threefold tight bursts beside a deadline of 20 s, with a failover | 7.07 | 5.54 | 99.97% | 99.97% |
| a twofold tight step beside the same | 5.43 | 5.23 | 99.97% | 99.99% |
| those bursts beside a background stream | 5.11 | 5.11 | 99.99% | 99.99% |
| a third of `demo`, a loose stream, and a steady background one with a deadline of 200 s | 2.36 | 2.36 | 93.88% | 93.88% |

The smaller fleet refuses more of a sudden loose load. `step` has 322 refusals instead of 207 in 26,997, for 3% fewer replica-hours, and `bursts` 2,775 instead of 2,285 in 9,566, for 11% fewer.
Using the peak while loose work is refused gave 360 and 2,651, so it was dropped.

The last row was late because the signal counted the ready workers as the backlog's; see [BG1](bugs/BG1-steady-background-stream-is-late.md).

### Dead workers

The autoscaler of `sim` and `bench` counted dead workers as replicas, and a scale-down kept the oldest. After a kill of one worker per stage in `bench`, it removed the healthy ones, and nothing ran for the 8 s of the fault.
It now replaces dead workers, and that outage lasted 3.9 s, with decisions and starts of 2 s each. A frozen worker still counts. With a killed leader, killed and frozen workers and three zones, neither run violated a rule.

## Options measured

The long mean over the class's whole deadline, instead of half of it, saves 1% to 16% of the replica-hours with admission (`steady-minute` costs 1% more). But it refuses 496 instead of 235 requests
in `step`, and 3,125 instead of 2,327 in `bursts`. Half stayed.

## What is still wrong

- **Wrong guess:** that a correct signal would end the refusals of a backlog. Admission counts only the workers that run, so a fleet that has shrunk refuses
  the part of a burst that it could not finish alone, under either signal. That needs clients that retry, or admission that may rely on an autoscaler.
- Recurring bursts are forgotten 30 s after each, so a fixed fleet beats the signal on `bursts`.
- While a burst arrives it cannot be told from a step, so the signal is up to four times its ratio for about a minute. The 180 s case asked for 18, where 9 meet the due time.
- Running batches and requests that the leader has not yet sent to a stage are not in the ratio.
