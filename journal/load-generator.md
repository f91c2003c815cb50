# The load generator, and a demo that fits two cores

## Problem

Latency counts from the scheduled send time, so any lag of the generator is charged to the cluster, and a refusal
has only 10 ms. The generator shares a machine with the cluster in most runs, so its CPU matters too.

## Options

All figures are from a 32-core VM at a load average near 60, three alternating runs each. That load sets the tails:
the lag at p99 was 3 to 27 ms even at 1,500 requests/s. Only medians and CPU are comparable.

| `throughput.json`, 150,000/s | cores | lag p50, ms | lag p99, ms |
| --- | --- | --- | --- |
| chosen: three senders, timerfd, `GOGC=400` | 2.75-2.90 | 0.29-0.32 | 6.5-15.1 |
| `time.Sleep` instead of timerfd | 2.37-2.47 | 0.27-0.30 | 8.7-17.4 |
| `GOGC=100` | 3.16-3.34 | 0.41-0.50 | 14.6-20.0 |
| one sender and one SDK client | 1.74-1.86 | 0.53-0.70 | 12.4-24.8 |

| `demo.json`, 1,500/s | lag p50, ms |
| --- | --- |
| timerfd | 0.18, 0.17, 0.79 |
| `time.Sleep` | 0.55, 0.46, 1.49 |

- The precise timer was expected to help at every rate. At 150,000/s it gains nothing and costs 0.4 cores, since a
  busy Go process checks its timers often anyway. At low rates it cuts the median lag by half or more, so it stays.
- `GOGC=400` saves 0.5 cores and a third of the median lag.
- One sender saves a core, but doubles the median lag. There is one for each 60,000 requests/s.

The report states the lag and warns above 5 ms at p99, so that a run on an overloaded machine is recognizable.

## The demo on two cores

At 1,500 requests/s the demo's processes used 1.84 of two cores. The median accept took 17 ms, and the 150 ms
streams were 22% on time (75% overall). No single function was to blame: the CPU goes to wake-ups, socket writes
and log writes in 35 processes.

On fewer than six cores the demo now multiplies stage times and deadlines by 6 / cores and divides the rates by
the same factor. The offered work and the fleet stay the same, and a platform delay takes a smaller share of each
deadline.

| two cores, beside other load | on time | worst stream | log nodes |
| --- | --- | --- | --- |
| full speed | 75.1% | 22.1% | 0.99 cores |
| slowed by 3 | 99.6% | 98.6% | 1.06 cores |
| slowed by 3, log entries 2.25 ms apart instead of 0.75 ms | 99.5% | 98.1% | 1.02 cores |

The guess was that a third of the requests would need a third of the CPU. The log nodes used as much as before,
and fewer log entries did not change that, so the gain comes from the longer deadlines. That change to the log was
dropped.
