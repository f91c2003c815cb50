# UC5: a stage started after a download despite fail_late

- **Found by** a tester, with a slow link to the store: the handler started 7 s after the deadline.
- **Cause:** only the members of a group checked the deadline at the worker, and before their downloads.
- **Fix:** the worker checks it after the downloads. An expired item is postponed, so its leader fails it. At a later member of a group it fails at once, since a postponement would drop the earlier members' effects.
- **Failed attempt:** the worker's check alone changed nothing, since dispatchers sent `fail_late_us` only to groups.
- **Cost:** one more column in the batches of `fail_late` streams, in clusters with an object store.
- **Test:** `TestItemThatExpiresDuringADownloadDoesNotStart`, `TestBatchOfASingleStageHasFailLateWithAnObjectStore`.
