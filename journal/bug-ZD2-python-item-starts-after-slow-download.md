# ZD2: Python's `per_item` starts an item after another's slow download (open)

- **Found by** the history tester. It is part of [CD6](bug-CD6-item-starts-at-end-of-timeout.md).
- **Symptom:** A download took 10 of 12 s. A small `at_most_once` request of the same batch then started and ended as `effect_unknown`, and the service exited.
- **Cause:** The batch protocol sends only the remaining `timeout_ms`, and `per_item` takes half of that.
- **Not fixed:** It needs a new field in that protocol. A limit in the worker was tried, and caused [TD3](bug-TD3-half-timeout-discards-downloads.md).
- **Test:** `storage/python_item_starts_after_slow_download.py`, an expected failure.
