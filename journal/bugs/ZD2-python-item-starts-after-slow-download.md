# ZD2: Python's `per_item` starts an item after another's slow download

- **Found by** the history tester. It is part of [CD6](CD6-item-starts-at-end-of-timeout.md).
- **Symptom:** A download took 10 of 12 s. A small `at_most_once` request of the same batch then started and ended as `effect_unknown`, and the service exited.
- **Cause:** The batch protocol sends only the remaining `timeout_ms`, and `per_item` takes half of that.
- **Fix:** The worker sends the limit of `stage.PerItem` in the header `Vireo-Start-Timeout-Ms`, and `per_item` obeys it. Both must be of this release.
- **Cost:** As in Go, the downloads of a declined batch are repeated ([WD2](WD2-per-item-stage-discards-downloads.md)).
- **Failed attempt:** A limit in the worker was tried, and caused [TD3](TD3-half-timeout-discards-downloads.md).
- **Tests:** `test_per_item_obeys_the_start_timeout`, `TestServiceIsToldWhatDownloadsHaveLeftOfTheFirstHalfOfTheTimeout`.
