# Costs and skips by stream

## Problem

One stream's PDFs took 0.1 or 120 ms at a stage, and another's photos a steady 85 ms. At 21% utilization, 98% of the photos were refused as infeasible.
The filter worked on logarithms and added half of one shared variance to get a mean. That is right for a log-normal cost only, and one stream set the variance for all.

## Options

| option | verdict |
| --- | --- |
| a factor per stream inside the Kalman filter | not built: an update is quadratic in the parameters, and there can be 4,000 streams |
| the plain mean and variance of each class | not built: one paused worker would multiply them |
| a scalar filter per stream and type for the usual mode, and sums of what its outliers exceed it by for the costly one | chosen: the mean is right wherever the boundary between the modes falls |

The residual is now the ratio itself, which estimates the mean of any distribution. The logarithm remains while the model is less certain than the sample.

## Measurements

The simulator, with the admission control of 4fdd9d6. The worst stream's share on time on three seeds. All streams send the same type, except in the first row.

| workload | before | classes | and costly modes kept out of tight batches | and a usual variance of at most 1, not 4 |
| --- | --- | --- | --- | --- |
| the problem above | 2 to 15% | 100% | 100% | 100% |
| a loose stream costs 20 times as much as one with 60 ms; 11 replicas | 1 to 65% | 99.96% or more | | |
| 2% of a loose stream cost 200 times as much, beside one with 100 ms; 9 replicas | 28 to 29% | 90% | 96 to 99% | 98 to 99.6% |
| three stages, of which one has such a mode and one such a factor; 30 replicas | 9% | 95 to 97% | 96 to 97% | 99.2 to 99.9% |

A limit of 0.5 on the usual variance gave 96 to 97% in the last row. With the final attribution of outliers, six seeds give 99.1 to 99.8% in the third row and 98.8 to 99.95% in the last.

Budgets without the stages that a class always skips took a 100 ms stream, whose route has a stage with a setup of 200 ms, from 96% to 100%, without admission.

On `recorded`, a size exponent per type lowered the p99 error at `classify` from 98 to 78% and at `index` from 89 to 79%. The median errors did not change. Without admission, at
105 replicas, late requests fell from between 335 and 533 to between 184 and 269.

## What went wrong

- **The shared variance per batch absorbed one stream's new mode**, and rose from 0.0007 to 1.4. Far outliers now widen only the classes that they are attributed to.
  Treating every outlier so doubled the estimate of the item variance on ordinary noise.
- **The curve drifted away from every stream**, by a factor of 6 after one stream's cost had changed and changed back, since only its product with a class factor is observed.
  The median factor is now moved into the curve, as for replicas.
- **A stage visit took 515 ns instead of 330** with free stages. Most of that was conversions of 32-bit floats and copies of the document's struct.

## What earlier stages reveal: not built

On `recorded`, the residuals of a PDF at `extract` and at the three later stages correlate by 0.6 to 0.7. To bound the gain, each document's times were
replaced by a smooth function of its size, which no use of earlier stages could beat. The worst stream on three seeds, at 102 replicas (1, 12, 70, 17, 1, 1) without admission:

| predictable stages | median error at `classify` | on time | with one replica less at `classify` |
| --- | --- | --- | --- |
| none | 12% | 99.3, 99.3, 98.1% | |
| the last three | 3% | 99.1, 98.0, 98.8% | 66 to 76% |
| all | 3% | 99.4, 99.8, 99.7% | |

That fleet is 7% above the lower bound, and better predictions at the later stages do not shrink it. What separates it from the planned fleet is admission and the split between stages.
