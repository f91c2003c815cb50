# CD6: after slow downloads, an item started at the end of the timeout

- **Found by** the clients tester.
- **Symptom:** Six downloads took 9 of 10 s, and the small `at_most_once` request that started then ended as `effect_unknown`.
- **Cause:** The handler was called with whatever time the downloads had left.
- **Fix:** At such a stage, the downloads of several items get half of the timeout. After that the batch is declined, and runs in smaller ones.
- **Rejected:** That limit for an item that runs alone, which would fail a document with a long download and a fast handler.
- **Cost:** Those downloads are repeated.
- **Open:** A per-item handler still gets half of the time after the downloads, not of the timeout, and a lone item whatever its own download leaves. Other modes retry such an item.
- **Test:** `TestAtMostOnceBatchIsDeclinedIfItsDownloadsTakeHalfOfTheTimeout`.
