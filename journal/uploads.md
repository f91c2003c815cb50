# Large documents

A trial with real PDFs and images of 100 KB to 20 MB showed that nearly every document exceeds the log's 256 KiB, and that the text of a 120-page
PDF does too. [Large documents](../docs/uploads.md) describes the result. Options without numbers were rejected by reasoning, without a trial.

## References

| how an output's reference travels | verdict |
| --- | --- |
| A field beside each input and output | A further column in every batch and result, and changes throughout the dispatchers |
| A prefix on the bytes, in the log too | Stored results, or the output of a stage that echoes its payload, could begin with it |
| A secret prefix per cluster | Exact only while it stays secret, and every worker must know it before its first batch |
| A fixed prefix with an escape, which the leader converts to a field of the record | Chosen. Stored data is never examined for it |

A worker has no copy of the chain. The store's URL in each accept would cost small requests bytes, and in the role's directory it could not be
added to a running cluster. So a worker asks the log nodes when an item first needs the store.

## Removal

| rule for an upload that no request refers to | verdict |
| --- | --- |
| The gateway deletes it after a refusal | Covers neither a crash nor an unknown, so a sweep is needed anyway |
| A lifecycle rule, or the object's age | Safety would rest on clocks, and on no request or sink being late by that much |
| A lease from the start of the upload | It must outlast the slowest upload, so nothing could be removed for hours |
| The gateway notes a committed log index after the last byte, before the object exists. The leader logs the lowest index that it still accepts | Chosen. A pause can only refuse an upload |

Accepted requests need no list of objects: each name holds the key's digest and the request ID, which covers losing attempts that nobody reported.
Feeds outlast their records, and scanning them would read a day of outcomes, so the ledger indexes the large results in them.
The price is a listing of every retained object in each sweep. That has not been measured with millions of objects.

A restored cluster has the original's ID and store. Its first sweep would have deleted everything that the original accepted after the backup, also
in a drill beside a live original. Hence the restore ID in each name, at the price of a prefix that an operator must delete.

Each of these mutations fails a test: no lowest index; that index lost in a restart; the payload or the outputs of an unfinished request not counted; feeds
not counted; no restore ID; no escape. The one for outputs passed at first, because the held stage had already read its input, and the test was tightened.
The test with crashes and pauses does not notice a missing lowest index, since the window is microseconds wide. A scripted gateway covers it.

## Outages of the store

| what a worker does with an item that it cannot load | result |
| --- | --- |
| Reports it as retryable | Would use up three attempts within moments |
| Returns the batch and leaves | Would stop small requests too |
| Reports it as not started | Tried. It returns to the head of the queue, and the next batch has one item. A small request behind it waited until the test ended, after 2 min |
| Reports it as postponed; the leader finds it missing and resends it with a backoff | Chosen. Stages since the last checkpoint run again |

`fileblob` syncs neither files nor directories, and completes a file whose source has failed. The package `objectstore` handles both.

## Drivers

All roles are one binary, so every process pays for each driver. Medians of 40 runs of `vireo --help`, on a loaded 32-core machine:

| drivers | binary, MB | CPU to start, ms | peak memory, MiB |
| --- | --- | --- | --- |
| none | 57 | 21 | 26 |
| S3 | 69 | 35 | 29 |
| Azure | 69 | 34 | 30 |
| Google | 90 | 46 | 40 |
| all three | 113 | 56 | 46 |

S3 is built in, and the others have build tags. Most of S3's 14 ms is a first garbage collection: with `GOGC=400 GOMAXPROCS=2` the difference is 2 ms.
A worker of the demo has 10.1 MiB of private memory instead of 9.5.

## Small requests

The demo, before and after in turn, at a load average of 30. CPU µs per request:

| | log | gateway | worker |
| --- | --- | --- | --- |
| before | 1845, 1355, 1931, 1776 | 231, 207, 237, 259 | 312, 297, 333, 335 |
| after | 885, 1942, 1898, 1579 | 129, 230, 235, 237 | 261, 322, 329, 333 |

No difference shows, but this noise would hide a few percent. The executor alone allocates as before, and yet took 0.15 µs more per item, 0.76 instead of 0.61.
The guess that the test for the prefix was the cause was wrong: inlining it changed nothing. With `GOGC=400` the difference is within the noise, so it
is probably the collector scanning the driver's static data in a heap of 4 MiB.

## The resulting rules

1. The gateway checks the headers. It answers before reading the body if the token, the stream or a parameter is wrong, `Content-Length` is too large,
   the stream is paused, the deadline is below its minimum, the cell has no leader, or too many uploads are open.
2. It streams the body to the store, which makes it durable.
3. It admits the request like any other, so `overloaded`, `rate_limited` and `deadline_infeasible` can follow a complete upload.
4. The cell logs a reference, and the client hears `accepted`.

- Each cell's leader lists the cell's objects, waits for `sweep_interval` (30 s), logs that no listed payload can be accepted any more, and deletes
  what the log does not refer to. No clock decides whether that is safe. An object therefore outlasts its last use by one or two intervals.
  With very many objects it is longer, because a leader spends at most a fifth of its time listing.
- A response of S3 without an `ETag` confirms a write only if a read then finds the object.
- While the store is down: Accepted requests are tried again at intervals of up to 11 s, and use up no attempt. Small requests continue, after one delay per worker of up to 10 s, or for a download a quarter of the stage's `timeout` if that is less. A store that only lists can delay it once for reads and once for writes. For 5 min after a failed read, a batch waits only 0.25 s for an object's next byte, plus twice the longest wait that has since succeeded in the background. An object whose read failed is probed at intervals of up to 8 s, until no batch has needed it for 5 min.
- A worker whose `at_most_once` handler has returned a large output keeps trying to store it until the timeout. The rest of its batch waits with it. The worker runs further batches while at most four wait.
- After a slow download: A worker holds up to 256 MiB and one item of such content until it is used: the first 128 MiB for at most 1 h, and the rest for 5 min. The request must return to that worker, which on a large idle pool can take over a minute.
- An object is missing only if a listing of the bucket lacks it, or if the directory has the subdirectory `CLUSTER_ID` without it.
- A proxy that buffers an upload hides its progress. So after a large write has stalled, and while S3 answers listings, the next one waits for its confirmation for 8 s per MiB that was sent, if that is over 10 s.
- A backup's objects pass through a gateway, and a cell removes none until 15 s after its copy. `vireo restore` copies them to the store of its cluster file, so it needs write access to that, and removes them again if that fails. As root, it gives the copies in a directory
  to the owner of `CLUSTER_ID`, or else of the directory. If that is root and others can write to the directory, create `CLUSTER_ID` for the nodes' user first.
  In the Helm chart the job `init` copies them, with the
  gateways' `env` and `envFrom`.

## The cost of an upload

Time until the store has confirmed a direct upload with the library's defaults, or until Vireo has accepted the request. The store is SeaweedFS 4.18
on loopback, on a shared 32-core AMD EPYC machine at a load average of about 25. Each cell has the median and the worst of 21 alternating runs, or of 3 at 1 GiB.

| payload | direct, ms | HTTP, ms | Go SDK, ms | the gateway's peak memory |
| --- | --- | --- | --- | --- |
| 100 KB, which stays in the log | 9.1 (11) | 3.7 (8.0) | 3.5 (5.2) | 60 MiB |
| 300 KB | 11 (14) | 14 (30) | 15 (18) | 64 MiB |
| 20 MB | 187 (293) | 211 (296) | 231 (304) | 214 MiB |
| 1 GiB | 3,071 (3,873) | 3,654 (4,429) | 3,513 (4,371) | 254 MiB |

```sh
go test -run '^$' -bench Upload -benchtime 3x ./integration/uploads   # needs weed on PATH, and 10 GiB of disk
```
