# The progress of a request

Five seconds into a 30 s OCR, a read said only `accepted`. The leader does not know more: between checkpoints, workers forward a request without it.

| option | result |
| --- | --- |
| Dispatchers report every start and end | A message per stage on the path of every request |
| Use the inventories, which list each item's step | At least 0.5 s old, without the worker, and stale exactly when a dispatcher is silent |
| Ask per read | The cost grows with the pollers |
| **Ask in rounds, one at a time, and keep nothing** | At most 200 queries/s to each host, and about 100,000 lookups/s per leader |

A round ends when every request is found, every responsive host has answered, or after 50 ms. A read holds one of its gateway's 512 lookup slots meanwhile, so a leader keeps at most 256 open.
The dispatcher finds the worker by scanning its live batches, and the queue ahead from a cached sample, so an item records nothing for it.

## Figures

One run each, with all nodes and the clients on three cores of a busy machine. A stream with 150 ms sent 300 requests/s.

| readers in a closed loop | their reads/s | that stream on time | another client's read of a finished key, p50 | another stream's progress |
| --- | --- | --- | --- | --- |
| none | | 100% | 0.6 ms | known, 0.8 ms |
| 64 of progress | 10,900 | 100% | 1.3 ms | known, 4.3 ms |
| 64 of a finished key | 15,400 | 100% | 3.3 ms | known, 6.1 ms |
| 2,000 of progress | 60,000, 78% unknown | 100% | 13 ms | known, 22 ms |
| 2,000 of a finished key | 31,000 | 99.0% | 72 ms | known, 54 ms |

So polling progress disturbs others less than reads always could. No limit keeps one token from filling a gateway's lookup window.

With the request's dispatcher paused, the first read was `unknown` after 51 ms, and the request was found at its next dispatcher after 0.24 s.
With 40 requests before two workers and two stages of 200 ms, 12 estimates of 0.03 to 4 s were within 0.11 s. A cold stage gave none.

## Access

An admin token could read every feed but no key, so it could not explain one. It now reads requests, and still cannot submit or cancel. Nobody is shown the keys that hold the workers.

## The limits of a read

The cell's leader asks the dispatchers at each read, and keeps no answer. It asks for all waiting reads together, at most every 5 ms, and waits 50 ms for a dispatcher, so a read takes at most about 0.1 s longer.
A cell has at most 256 such reads open, and 128 of one stream. A further one is answered at once, as `unknown`. Reads of finished requests, and calls that wait for the outcome, ask no dispatcher.

`since` is the start of the batch or of the wait for the store, and otherwise the arrival in the stage's queue. `attempt` is the running or the next one.
There is no estimate before the stage's cost is learned, once a batch exceeds its prediction, or while a stage ahead is held or has no worker.
