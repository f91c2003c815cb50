# CD6, TD4: after slow downloads, an item started at the end of the timeout

- **Found by** the clients tester.
- **Symptom:** Six downloads took 9 of 10 s, and the small `at_most_once` request that started then ended as `effect_unknown`.
- **Cause:** The handler was called with whatever time the downloads had left.
- **Fix:** In a batch of several items at such a stage, `stage.PerItem` starts none after half of the timeout, downloads included. A batch without a start is declined, and runs in smaller ones.
- **First attempt:** The downloads got half of the timeout. That caused [TD3](TD3-half-timeout-discards-downloads.md), and a tester showed that an item still started at 6.9 of 10 s (TD4).
- **Rejected:** That limit for an item that runs alone, which would fail a document with a long download and a fast handler. Extending the timeout by the download
  was [tried and reverted](CC4-slow-download-in-doubt.md).
- **Cost:** The downloads of the returned items are repeated.
- **Open:** A lone item gets whatever its own download leaves (`storage/lone_item_starts_after_slow_download.py`). The other effect modes halve the time after the downloads, and retry such an item.
  Declining a lone item and keeping its content was rejected untried: in a pool of three it can be declined three times before it returns, which uses attempts after its deadline.
- **Tests:** `TestAtMostOnceBatchIsDeclinedIfItsDownloadsTakeHalfOfTheTimeout`, `TestDownloadsCountTowardTheFirstHalfOfTheTimeout`.

## Fixed: the handler's timeout begins after the downloads

Downloads keep their limit of one timeout, which prevents TC1 and TC5. The worker then begins the timeout again, and reports the download's time once. The dispatcher adds that to the
batch's timeout, so it keeps its whole grace, which the repeated short extensions of e3492e9 did not (TC2). The start deadline and its header were deleted.

- **Cost:** A batch can hold its slot for two timeouts.
- **Tests:** `TestHandlerHasItsWholeTimeoutAfterTheDownloads`, in `stage` and in `dispatch`. They replace the scripts, which passed, and the tests of the start deadline.
