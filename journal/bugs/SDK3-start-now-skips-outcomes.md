# SDK3: `start="now"` skipped outcomes that followed the first iteration

**Found by** the tester of the clients and connectors. With one of two gateways frozen, 11 of 20 readers missed ten outcomes without an error.

**Cause.** Every attempt asked for the end of the feed, so the reader started at the attempt that succeeded.

**Fix.** The cursor of `start=now` holds each cell's log clock. The Python and TypeScript iterators append to it the time from their first iteration to that response, and each leader finds the offset by a binary search. If an outcome of that time may have expired, the reader gets 410. Go readers name their offset themselves.

**Cost.** One more commit in each cell when a reader starts. It can get outcomes from up to the response's delay before its first iteration. The new SDKs need new gateways for `start="now"`.

**Rejected.** Stating the elapsed time in each attempt misses the delays of that attempt itself, in a proxy, a paused gateway or a paused leader.

**Test.** `TestRewoundCursorStartsBeforeTheOutcomesOfADelayedCall`, `TestOutcomeOffsetIsFoundByClockAndShowsAPossibleLoss`, `test_start_now_is_rewound_by_the_time_of_all_attempts`, and its twin in `resend.test.ts`.
