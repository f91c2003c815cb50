# Checking every request of a run

## Problem

The promises are about single requests: one outcome, one effect, a flag on each late delivery. A failover
touches a few thousand of a run's 36 million (ten minutes at 60,000/s), so sampling would miss the faults that
matter. The recording must not disturb the load, and several load machines must be checked as one run.

## Format

| option | verdict |
| --- | --- |
| JSON lines, checked with one map over the run | not built. The map alone needs gigabytes at 36 million keys |
| check online in the load generator | not built. It costs CPU while latency is measured, leaves no evidence, and cannot see another shard's request IDs |
| store whole results and compress them | the first design. It assumed padding of zeros, but the simulated stages pad with random bytes so that the store is not flattered. Replaced by the result's hash chain and an XXH64 of the rest |
| 256 partitions by document ID, protobuf blocks, S2 | chosen |

With all of a document's records in one partition, each rule is a loop over one request's few records, and
merging files is reading the same partition from each. Only request ID uniqueness spans partitions; it uses a
sparse bitmap. The partitions also shard the writer's locks.

Measured on a 32-core VM beside other load:

| | |
| --- | --- |
| file size | 268 MB for 1.65 million requests and 2.47 million effects |
| `BenchmarkCheck`, 8 partitions at a time | 1.13 million requests/s (0.12 million in a first, cold iteration) |
| `vireo check` of that file | 10.3 s of CPU |
| encoding records, in the generator's profile at 150,000/s | 1.5 s of 18.3 s |

The report is computed from the history and not from the generator's counters. That makes "on time" mean
"verified", and gives `bench`, `check` and merged shards one code path.

## Rules that needed care

- **Late flags.** The SDK reads its clock, sets the flag and calls the handler, which reads the clock again. A
  deadline can pass in between. A tolerance would hide real faults and still fail on a paused process, so the
  history records both readings: the flag is checked against the SDK's, and the on-time share uses the later one.
- **Reads.** A read contradicts an accept or an outcome only if it began after that answer was received.
- **Failures.** A failed request must still have the effects of the stages before the one that failed. The count
  of stages reached is in the outcome, and any later effect raises it.
- **Which keys to read again.** Reading every key near a fault during the run would double the load during the
  failover being measured. Those keys are read after the run, by replaying the seeded arrivals, so no list of keys
  is kept. A submission that the SDK had to resend marks a fault too, which covers faults injected from outside.

## Can it fail?

Each of the 17 rules has a corrupted history that breaks that rule alone. Twelve builds of the real system, each
with one line changed through `go build -overlay`, ran 2,400 requests with two leader crashes. Counts of one run:

| fault | violations |
| --- | --- |
| the new leader forgets half of the unfinished requests | 24 `no_outcome`, 67 `read_as_absent`, 9 `wrong_effect` |
| the new leader ignores intents | 14 `effect_twice`, 14 `mixed_executions` |
| the new leader ignores checkpoints | 14 `effect_twice`, 19 `mixed_executions` |
| finished keys are not deduplicated | 1,681 `two_request_ids`, 1,679 `two_outcomes`, 5,011 `wrong_effect` |
| stored outcomes read as pending | 1,641 `read_as_unfinished` |
| equal content conflicts | 1,654 `unexpected_error` |
| request IDs omit the term | 1,202 `request_id_reused`, 7,275 `wrong_effect`, 7,225 `effect_missing` |
| a batch's outputs are reversed | 2,280 `wrong_result`, 14 `wrong_failure`, and effect rules |
| checkpoints drop their effects | 2,394 `effect_missing` |
| accepted requests are reported as refused | 87 `refused_but_ran` |
| resends are refused | 1,673 `refused_after_unknown` |
| the SDK trusts `completed_late` | 2,768 `late_not_flagged` |

The failover faults touch only 14 to 24 requests, which is the case for checking all of them.

## What it found

- **A membership change acknowledged an uncommitted entry** (fixed in 6e132e7). The leader matched commits to its
  proposals by order, and counted Raft's own empty entry as one. With nothing pending it panicked; otherwise it
  would have answered for the next entry early. No rule fired: the first wipe of a follower showed it as an
  unexpected exit, which is why the report lists exits and quotes their cause.
- **A fault in the fault injector.** One of the first 15 random schedules left 380 accepted requests without an
  outcome. It had wiped a second log node while the first was still a learner, which destroys a majority's
  data; the cell rightly refused to continue. A log node now counts as faulty until its cell can lose another.
- **A collapse that the simulator did not show.** See below. Safety held throughout.

| `chaos.json`, 220 replicas | on time | what the timeline showed |
| --- | --- | --- |
| 6e132e7, seed 1 | 40.5% | from the first seconds on, about 25,000 unfinished requests and mean batches of 3 to 6. The simulator gave 98.5% |
| f8fad01, seed 1 | 82.9% | after a failover the first stage's queue grew to 19,000 and stood for a minute |
| a9348fe, seed 2 | 97.4% | 99% on time again 0.3 to 3.7 s after each leader fault |

The simulator reproduced the second row once it had the real cluster's delays: at 20bddb0 it gave 98.7% with its
default delays, and 66% and 26% with round trips of 2 and 3 ms and commits of 6 and 8 ms. Most changes between
the rows were in the scheduler. All three runs shared the machine with other load.
