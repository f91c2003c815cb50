# NCN4: downloads that shared a link failed requests that no handler had seen

**Found by** the tester of the clients and connectors. With 16 slots, 100 Mbit/s and a `timeout` of 3 s, up to 10 of 32 documents of 12 MB ended as `attempts_exhausted`, and at an `idempotent` stage 23 as `effect_unknown`.

**Cause.** A download that reached the timeout was in doubt, and began again beside the same others. Nothing limited a worker's downloads over its slots.

**Fix.**
- Such an item is postponed at every kind of stage, and its worker prefetches its objects, as after a pause. That replaces the declined batch of [CC4](CC4-slow-download-in-doubt.md).
- Downloads end at 7/8 of the timeout, and the handler runs for the complete items. A slow item would otherwise discard the prefetched content of its neighbours.
- For 5 min after a timeout, a worker runs downloads of that size one at a time, and raises that limit with each success (since [NVX1](NVX1-download-limit-never-rises.md)). An item waits an eighth of the timeout for its turn, and is then postponed.

All 32 now succeed in 55 s, on a link that needs 31 s for them.

**Tests.** `TestDownloadThatExceedsTheTimeoutUsesNoAttemptAndEnds`, which replaces CC4's test of the declined batch, `TestWorkerDownloadsOneDocumentAtATimeAfterATimeout` and `TestDownloadsAreLimitedAfterATimeoutAndRiseWithEachSuccess`.

**Cost.** One more learned value per worker. A postponement can run the previous stage again, as in an outage. A store that stays slow keeps a request waiting, where it failed before.
Workers that share one link do not share a limit: four needed 172 s for documents that take it 62 s. A document that never fits the timeout is downloaded by each worker that gets it, until it returns to one of them.

**Failed attempt.** With the prefetch alone, two workers finished 20 of 128 documents in 110 s, against 64 with the limit. Their slots kept timing out, and the content of requests that the other worker had run filled the room for prefetches.
