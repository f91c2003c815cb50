# Many cancellations of queued requests cost the leader its term

**Found** by `TestBacklogLeavesHalfOfTheDiskToOtherStreams` under the race detector: 26 elections in a minute, from 256 concurrent cancellations of 200 KB each.

**Cause.** The start of a queued request repeats its accept in the log, and a cancellation is such a start. Ordinary starts go in rounds of 1 MiB, and new requests need credit.
A cancellation had neither limit, since its gateway does not know the payload's size.

**Fix.** The leader measures the accepts first, and lets 512 KiB of them be uncommitted, over all gateways. With 2 MiB, a log that carried 2 MB/s under the race detector still changed its leader. The other calls of the stream do not wait behind them.

**Not chosen.** Logging a cancellation without its accept. Applying an entry would then have to read the queue, for the content's hash and the queue's totals.

**Cost.** Each accept is read twice. A cancellation that waits over 2 s is answered as unknown, and the SDKs repeat it.
Reads of queued requests still load their payloads, bounded only by each gateway's 512 lookups. They log nothing.

**Test.** `TestCancellationsOfQueuedRequestsBoundTheirUncommittedBytes`, and the test above with all its cancellations at once. Under `-short` its client resends for 10 minutes instead of 30 s, since the 58 MiB can take that long.
