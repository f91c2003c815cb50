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
