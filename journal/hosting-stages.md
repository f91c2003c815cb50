# One process hosts several stages

**Problem.** A worker ran one stage, or one fused group that the cluster treated as a stage. The workers took 70 to 100 µs of CPU per request, against a roofline of 10 to 14.
This page is about the process and its layout. [machines.md](machines.md) has the scheduling.

## What users write

| option | verdict |
| --- | --- |
| a repeatable `--stage`, and `Options.Stages` | The neatest, but it breaks every documented group for no gain |
| **keep `group`, `--member` and `VIREO_MEMBERS`** | Chosen. `group` now only says which stages share workers, and is not stored, so its rules on adjacency and effects are gone |

`--fuse` was deleted and then restored with that meaning: it is the only way to plan a fleet in which one stage, such as a model on GPUs, needs machines of its own.

## Decisions in the process

- **An item that cannot enter a later member is handed back.** Expiry, a backoff, an outage of the store and a handler that is not ready then need rules at first members only.
- **So is an output above 256 KiB.** Groups kept it in memory, but a failure at the next member then had no input to retry from (`effect_committed`). That limit would have become the default. The cost is one write and one read of the store, as between separate workers; it was not measured.
- **Readiness is per stage.** With one check per slot, an outage of the last stage's database stopped all stages of the fleet. A stage that is not ready is checked in the background, since a check can hang for 5 s.
  The worker's own probe fails while a stage is ready in no slot. Otherwise a rollout of a broken container would replace every pod.
- **A machine has a nominal stage.** Names, `cluster.json` and `worker:STAGE` then work as before. A fault's `count` is in slots: 20 of 50 machines would have been another experiment than 20 of 800 replicas.

## The default layout

A total of replicas runs on machines of a fortieth of the partition, with 2 to 16 slots. One poison document crashes up to three machines, which is 7.5%. Simulated `reference` at a quarter
of its rate, on 210 replicas for 50 s and one seed, with one poison stream. The figures are the on-time share of the other streams, and in brackets that of the poison stream.

| workers | crash, 3e-5 | crash, 1e-3 | hang, 3e-5 | hang, 1e-3 |
| --- | --- | --- | --- | --- |
| one stage and slot | 100% (100) | 100% (67) | 100% (100) | 100% (5) |
| machines of 5 slots | 100% (100) | 100% (26) | 100% (100) | 99.99% (9) |

On local delays the simulator saw little difference in 12 workloads, at one seed each and before the spans were tuned. The worst stream had 99.77 against 99.72% in `reference` at 640, 99.53 against 99.57% in `drift`,
and 99.61 against 100% in `spiky`. So the default rests on the CPU below.

## CPU

`reference` at a quarter of its rate, 176 replicas, eight cores of a busy machine, 4 s of warm-up and 8 s, seeds 201 to 203, alternating. No run violated a rule. The platform's column includes other changes of the same day.

| layout | workers, µs | log nodes and dispatchers, µs | worst stream on time |
| --- | --- | --- | --- |
| before, one slot | 80, 66, 45 | 171, 144, 117 | 98.6, 7, 34% |
| one slot | 73, 63, 57 | 133, 111, 90 | 93.2, 91.5, 45% |
| 16 slots of one stage | 42, 47, 42 | 112, 119, 116 | 95.7, 98.9, 99.0% |
| machines of 4 slots | 34, 37, 37 | 92, 91, 105 | 97.3, 97.0, 98.7% |
| machines of 16 slots | 28, 25, 28 | 93, 82, 95 | 91.1, 97.7, 98.7% |

Runs that refused much understate the cost per offered request. **The gain of workers with one slot is within the noise.** Their profile is flat: system calls 27%, allocation 13%, the simulated handler 14%.

- **The watchdog** took two timers and a context per batch, about 4% of the profile, and the pause detector woke each process ten times a second. Now one timer per slot stays armed, and the context is created when a handler waits for it.
  Resetting that timer for each batch was rejected from reading the runtime: a timer that was moved later still wakes the process at its old time. So a pause within the first 1/32 of a timeout goes unnoticed.
- **Accepts are decoded once per batch.** A later member copies its items.
- **Huge pages did not help,** although page faults were 13% of a young one-slot worker: 108 against 73 µs, and 31.5 against 32.2 µs with 16 slots, in one run each. After 26 s the faults are 2%.
- **Reusing a batch's `[]Item` was rejected.** Handlers may keep it today.
