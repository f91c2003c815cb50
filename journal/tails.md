# Tails of the tightest class

## Problem

On separate machines the 150 ms streams had a p99.9 of 400 to 1,000 ms. A request that could no longer be on time waited up to 100 ms at each stage, and then ran in a
full batch of 40 to 90 ms.

## Late requests

Simulator, `reference` at 800, `--cells 4 --dispatchers 12 --round-trip 2.7ms --jitter 0.72 --commit-delay 3ms`, seeds 901 and 902.

| a late request | p99.9 | maximum | side effect |
| --- | --- | --- | --- |
| waits for a full batch, or 100 ms | 229, 260 ms | 445, 573 ms | |
| takes an idle worker after half a setup (ebe67bd) | 201, 178 ms | 352, 308 ms | a generated chain with small pools fell from 99.5% to 92%, because it lost its last idle worker |
| **rides in the next urgent batch**, one per batch | 174, 168 ms | 198, 194 ms | none found |

The share on time was the same in all three. A rider costs no setup, and displaces a loose request.

## What did not help

With the same delays, none of these gained more than the seeds differ: a limit on topping tight batches up, earlier revocation of prefetched batches, other
prefetch times, faster or slower prices, and a least item time in proportion to the round trip. Hedging 7 ms after the expected result, which had gained half a
point on machines as part of a prototype, was worse. A lower price only turns batch time into queue waits.

Replicas buy little at this point: before the direct reports, 800 gave 97.3 to 98.1%, 850 gave 98.4% and 900 gave 99.1%. Fusing five stages gave 99.7% at 750.

## Tight batches can starve the loose streams

The price used to rise with the delays' tail only after a refusal, and ec38434 removed that as a correction of admission. With round trips of 3.2 ms and a jitter of 0.75, the
2 s streams then fell to 38% on time, also without admission: tight batches of three took the fleet. Seed 903:

| the price rises with the tail | 3.2 ms: worst stream | 2.7 ms | 3.2 ms, fused at 735 | one machine at 620 |
| --- | --- | --- | --- | --- |
| never | 38.5% | 98.7% | 99.1% | 99.5% |
| always | 92.2% | 98.9% | 98.8% | 99.5% |
| **in full from a backlog of 0.02** | 91.8% | 98.8% | 99.1% | 99.5% |
| never, but five times as steeply with a backlog above 0.03 | 91.6% | 98.8% | 98.6% | 99.1% |

## Left

Single links between a worker and its shard stall for 70 to 500 ms. A new leader needs four trips before its first report, where two would do.
