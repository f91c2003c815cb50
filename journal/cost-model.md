# The online cost model

## Problem

Batches are sized by predicted time, and the only observation is one run time per
batch. Cost depends non-linearly on size, multiplicatively on type, and on padding
and the replica. It must be learned from nothing, survive stalls, and follow drift.

## Options

| option | verdict |
| --- | --- |
| the workload files' own formula, `(a + b·size^e) × type` | not built: it would fit the simulated stages by construction and say nothing about real ones |
| linear least squares over size buckets and types | not built: type factors multiply, and coefficients can turn negative on degenerate samples |
| extended Kalman filter on the logarithms of 12 size knots, 12 type factors and the setup | chosen: positive by construction, and a prior covariance between knots extrapolates to unseen sizes |

## Measurements

Mean error of the predicted mean, in `predictor_test.go` (seven cost shapes, item
sigma 0.3, batches of 1 to 64), for the worst shape:

| prior variance of the setup | observations until the noise is believed | after 200 batches | after 5,200 |
| --- | --- | --- | --- |
| 1 | 64 | 10.1% | 2.3% |
| 3 | 64 | 6.6% | 2.1% |
| 1 | 24 | 6.1% | 2.3% |
| 3 | 24 (chosen) | 5.2% | 2.1% |
| 3 | 12 | 5.7% | 2.1% |

On the reference workload the median error of a batch is 4% (classify) to 7%
(extract), and the p99 is 14% to 32%. The batch noise alone, which no model can
predict, gives a median of 2.7%, and item noise adds to that.

## What went wrong

- **The replicas absorbed changes of the whole stage.** Only the product of the
  profile's scale and a replica's factor is observed, and the first version relied
  on a slow pull of each factor toward 1. With one worker per stage, a closed loop
  of 8 clients fell from 400 to 3 requests/s. The only worker had been classed as
  a straggler, which gets one probe a second. Now the median factor is moved into
  the profile every 50 ms, and fewer than half of a pool can be stragglers.
- **Size is the wrong feature for later stages.** On the PDF example the median
  batch error was 34% at extract, close to the 31% of the best size-only model
  fitted offline, but 58% at redact, whose cost follows the length of the extracted
  text. The input length is now a feature with a learned exponent. It is centered
  on its running mean, so it has no effect where inputs are constant or not yet
  known. It is tested on synthetic costs; the PDF figures predate it.
- **Averages over the last 1,024 requests were noise.** At 60,000 requests/s that
  is 17 ms, or a handful of commits, since the requests of one commit share their
  delay. Delays are now averaged over about two seconds.

[Costs by stream](stream-costs.md) continues from here.
