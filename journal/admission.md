# Admission control

**Problem.** Refuse what cannot be on time, within milliseconds and so at the gateway, but nothing else: a refusal counts
against a fleet just as a late result does. Two measurements pull in opposite directions:

- the share refused at the smallest fleet that holds with `--admit-all`, over 16 workloads;
- the worst stream's on-time share of accepted requests under `overload` at 270 replicas.

All figures are from the simulator. "Short overload" is `overload` with both floods cut to 10 s in a 30 s run, which about
doubles the weight of their starts. Each row is one seed, and differences under half a point are noise.

## First design: unfinished work by deadline

The backlog was all unfinished work, and had to fit into 70% to 92% of each horizon. It failed both measurements. At the
smallest fleets it refused 9.6% of `random-1`, 2.3% of `random-16` and 1.2% of `random-3`; `random-1` needed 626 replicas
instead of 477. Yet the first half second of each flood made 8,000 to 10,000 requests late.

Both have one cause: running requests were counted like waiting ones. A busy fleet whose batches use the whole deadline looked
overloaded. A quiet one seemed able to take a deadline's worth of work at once, which then all waited at the first stage.

## Steps

| step | short overload, worst stream | late in the tight flood | late at triple load | `random-1` refused |
| --- | --- | --- | --- | --- |
| first design | 90.2% | 5.3% | 4.3% | 9.6% |
| count only waiting work, by the time at which it must start | 91.3% | 5.4% | 1.7% | 0 |
| restrain a tier that is being refused while outcomes are late; reserve half a setup time of slack | 93.6% | 3.5% | 1.5% | |
| less urgent work makes way only gradually | 97.0% | 1.2% | 0.9% | 0 |
| 1.5 instead of 2 times the offered rate as headroom, and a shallower bucket | 98.3% | 0.6% | 0.6% | |

**Less urgent work.** The plan assumed preemption, and so gave a tight flood nearly the whole fleet at once. Batches are not
preempted, and tight requests at that utilization are late. Shorter plan periods (40 ms), faster rate estimates (30 ms) and
smaller slack were tried first; each left the worst stream between 92.6% and 94.4%.

**Restraint.** A single level that spread from floods to reserved traffic also refused streams inside their reservations, and
2.4% of `random-1`. It is now kept per tier, and rises only while that tier is being refused anyway.

**The start of a flood.** With only the tight flood, other streams still lost up to 5% of their requests to refusals, all in
its first half second, while it spent its burst allowance in competition with real bursts. Letting bursts borrow from floods and
keeping 15% of the capacity from floods did not change that. Counting a stream as a flood from 4.5 times its reserved rate
left no refusal in the worst streams on three seeds.

**The last trade-off** is how much of the buffer bursts may fill. Full `overload`, seeds 1 to 3:

| buffer share, share of the deadline in batches | worst stream | on time at triple load, requests/s |
| --- | --- | --- |
| 1.0, 0.75 | 98.85%, 99.18%, 98.79% | 21,900 to 22,900 |
| 0.85, 0.75 | 99.08%, 99.33%, 98.97% | 22,700 to 23,000 |
| 0.75, 0.7 | 99.32%, 99.56%, 99.25% | 22,600 to 23,400 |

The code has 0.8 and 0.7. At a share of 0.9, six of eight generated workloads still lost 0.1% to 1.1% of their requests to refusals
at the smallest fleet that holds without admission control, so admission is not yet free there.

When all 250 workers paused for 200 ms, about 100 requests were refused, and 98.8% of those sent in the 200 ms after the pause were on time.

## The platform's own limit

The cost model cannot see a saturated log, so a standing commit delay lowers a byte rate. The first rule cut it to 0.85 times
the *admitted* rate every 100 ms. That fed on itself: the limit fell to 6,000 requests/s and recovered by 1,500 a second. It now
follows the best *finished* rate of the last five windows.
