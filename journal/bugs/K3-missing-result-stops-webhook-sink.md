# K3: one missing large result stops the webhook sink for good

**Found** in the journal's own notes, and reproduced with `known/missing_result_stops_sink`: 20 of 20 later outcomes undelivered.

**Cause.** `Feed.ReadPage` downloads every large result of a page, so one `DATA_LOSS` failed the page, at every start.

**Fix.** The sink reads records without their results, and each delivery downloads its own. A failed download parks the message, and the
retries of parked messages download it again. `sink parked list` downloads nothing.

**Rejected.** Shortening the page before a lost result leaves CA3. Delivering the outcome without its result lets a receiver take it for an empty one,
and the store may yet be repaired.

**Cost.** Two methods in the Go SDK, `Feed.WithoutDownloads` and `Feed.DownloadResult`.

**Test.** `TestUnreadableResultIsParkedWithoutBlockingOtherWebhooks/lost_result`.
