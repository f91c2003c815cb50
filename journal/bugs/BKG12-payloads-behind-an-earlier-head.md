# BKG12: finished payloads stayed in the queue's files

**Found by.** The background tester.

**Symptom.** 140 s after their outcomes, two of five members held 99 of 100 payloads.

**Cause.** The eraser compacted a queue only up to its head, and a later import with an earlier due time had moved the head before them.

**Fix.** It also compacts up to the last request that started without being cancelled. That key is stored, so a restart does not forget it.

**Cost.** Requests that were queued before that key since the last erasure are rewritten once, and once more after a restart. Pebble has the new key prefix `s`.

**Tests.** `TestStartedPayloadsLeaveTheFilesBehindAnEarlierHead` and `TestCancellationDoesNotRewriteTheRequestsBeforeIt`.
