# N6: lower timeout fails batch

Found by the known-issues tester. Lowering `timeout` failed a running batch.

- **Cause.** The scheduler used the present timeout.
- **Fix.** A batch keeps the one that it was sent with.
- **Cost.** None.
- **Tests.** `TestRunningBatchKeepsItsTimeout`.
