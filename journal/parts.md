# Split and join

## Problem

A 16-page scan took 30 s on one worker while three were idle, and 5.8 s as 16 requests. One bad attachment failed a whole mail. [The guide](../docs/parts.md) describes what was built.

## What a part is

| option | verdict |
| --- | --- |
| A part index in items, intents, retries and inventories, for which fields were reserved | Every key of dispatchers and workers gets wider, also for requests without parts |
| A public request under a derived key | Has an outcome, a retention and perhaps another cell, so no record could end it together with its parent |
| **An internal request of the parent's cell** | Attempts, intents, inventories, cancellation and `fail_late` apply unchanged. A dispatcher only checks a split and reports it as a checkpoint |

The list is the parent's checkpoint. A part's ID follows from the parent's ID, the step and the index, so its accept needs no atomic commit with the list: a new leader starts
whichever parts the log lacks. For the same reason no part may start before the list commits. A second execution of the split would give the same IDs other content.
Sequences are `parent × 2001 + index`. A shift by 11 bits would have put the first parts of all requests into one bucket in 2,048 of the leader's index.

A part ends with a checkpoint at the end of its route, not a completion, so the record store, feeds and retention never see it. The parent's next record removes it.
The join is an ordinary checkpoint with all results. So inline contents are logged twice, as list and accept, and as result and join. In return an external join, a failure at the
join and its retry need no new code. Contents above `4 MiB / count` go to the object store, which bounds both records.

A part's payload is its own content. With the parent's, 500 pages would each download the whole scan. With none, a scanner that reads `payload` would have passed every attachment.

## Failures

`fail` is the default, because a join that ignores `error` would drop pages silently. It still waits for all parts: ending early would have needed cancellations, and a retry would repeat the cancelled work.
A kept failure holds the list with the results of the parts that succeeded and a resume point for each other one. A cancellation is not logged, so a part that was logged as cancelled
must end its parent in a later term too, also under `continue`. My first rule also failed a cancelled request with the error of any part, although `continue` tolerates that. The counts of the fault test showed it.

## Admission

The leader learns the mean count, size and type of the items per stream and type. A count in proportion to the size was not tried: one large attachment would predict thousands.
Budgets do not use the count.

## Figures

Single runs on four cores of a machine with a load average of 20 to 50. `examples/ocr/time_scan.py` with 16 pages that sleep for 1.5 to 2 s, 16 workers, and real `pdfseparate`:

| `ocr` | three scans | split | slowest batch | previews on time |
| --- | --- | --- | --- | --- |
| `max_batch: 1` | 2.61, 2.56, 2.57 s | 0.55 s | 2.03 s | 21 of 21 |
| default `max_batch` | 2.65, 4.46, 4.47 s | 0.55 s | 2.04, 3.92, 3.91 s | 31 of 31 |

With real OCR, three pages on three workers took 2.00, 1.85 and 1.55 s, of which the slowest page took 1.83, 1.67 and 1.41 s.

I expected the two settings to be equal. Once the model knows the cost, the scheduler pairs pages that have a deadline of 60 s, although workers are idle.

The first runs of the dispatch simulation failed only through its own new scenario: route changes that a cluster refuses, and objects that stayed unreadable for longer than a partition rule allows.
It also gave a request that was postponed eight times 5 s to end, although its leader then waits for 10 s, with or without parts. Only postponed requests now get that time.

## The goal with the real programs

An independent run of `examples/ocr` with Poppler, Tesseract and 16 workers for `ocr`, at a raised priority on a machine of 32 cores with a load average of 120 to 180.
Each scan has 16 JPEG pages, rendered from the manuals of libtasn1 (two scans) and shared-mime-info. Each got a new cluster, and five submissions in a row beside three reserved previews a second.

| scan | slowest page without a cluster | all pages in turn | request | limit | previews on time |
| --- | --- | --- | --- | --- | --- |
| 200 dpi, 4.6 MB | 3.03 s | 33 s | 3.16 to 3.48 s | 4.51 to 4.95 s | 54 of 54 |
| 150 dpi, 3.9 MB | 4.11 s | 44 s | 4.33 to 4.54 s | 6.28 to 6.57 s | 69 of 69 |
| 300 dpi, 8.5 MB | 2.85 s | 33 s | 3.49 to 3.97 s | 4.93 to 5.51 s | 59 of 59 |

The limit is 1.5 times the request's slowest page plus its split and join. A request took at most 0.13 s more than those three.
An earlier set of three submissions each had slower pages: 4.2 to 6.3 s against limits of 5.9 to 8.8 s, and 119 of 119 previews on time. The goal is met in all 24.
