# PS1: a stage whose workers serve several partitions accepts too much (open)

**Found.** In the simulator, with the first measurements of [partitions](../partitions.md).

**Cause.** Each partition counts a shared worker as its own. A slot also changes partitions between batches, so each partition forms small batches and waits for its turn.

**Tried.** Admission counts a fraction of the shared slots. `demo` in three partitions, one seed, 8 s after 4 s. Each entry is the share on time of the accepted requests, and of all:

| load, workers of `classify` | one partition | whole slots | a third | a fifth |
| --- | --- | --- | --- | --- |
| 0.125, 1 | | 96.3%, 96.3% | 96.7%, 96.5% | 96.4%, 93.6% |
| 0.3, 1 | 99.9%, 99.8% | 81.4%, 73.2% | 93.5%, 47.0% | 96.8%, 49.4% |
| 0.6, 2 | 100%, 100% | 92.6%, 88.1% | 97.5%, 69.5% | 99.5%, 57.6% |
| 1, 2 | | 74.9%, 39.6% | 98.0%, 41.3% | 99.6%, 33.4% |

No fraction reaches 99% in every row, and the exact one costs up to a third of the results on time. The first row misses at any fraction, so the wait for a turn is
a cause of its own. A fix needs that wait in the stage's budget, or one queue for all partitions.

**Test.** The expected failure `admission/workers_shared_by_partitions_accept_too_much.py`. With `--control`, which has one partition, it passes.
