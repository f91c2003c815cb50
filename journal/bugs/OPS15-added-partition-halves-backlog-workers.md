# OPS15: a new partition left half of the workers idle beside a late backlog (partly fixed)

- **Found by** the operations tester.
- **Symptom:** A backlog ran at 39 instead of 78 requests/s. It got one of the four idle workers after 30 s, and none with a deadline of 12 h.
- **Cause:** Nothing was lent for 30 s after keys had moved, and then only for desired replicas.
- **Fix:** Background requests on disk borrow what may still be lent after the desired replicas, also in those 30 s. A lender is then taken to need at least its keys' share of the arrivals at all partitions.
- **Tests:** `TestBackgroundBacklogBorrowsFromANewPartitionAtOnce`, `TestBackgroundBacklogBorrowsAfterOtherWork`.
- **Cost:** Two fields in `PartitionLoad`.
- **Unchanged:** A partition lends at most half of what it does not need. The reported case has five of eight workers, runs at 48 requests/s, and still ends with 365 of 3,500 late instead of 627.
- **Expected failure:** `operations/added_partition_halves_backlog_workers.py`, which now requires 70 requests/s instead of 44.
