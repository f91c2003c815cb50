# UC1: a silent store used up attempts

- **Found by** a tester, with store pauses of 3, 3 and 9 s at `timeout: 2s`: `attempts_exhausted` without a handler call.
- **Cause:** the fix of CC7 added twice the longest probe to the stall timeout, without a cap. After a probe that spanned a pause, the batch timed out before the stall was reported.
- **Fix:** the latency extends a wait to at most 3/4 of the batch's remaining time.
- **Cost:** a read follows a probe in the same batch, so a store whose latency exceeds 3/7 of the timeout counts as silent, and its requests wait. In 05b570c that began at 1/4. [CC7](CC7-slow-store-strands-request.md) has the fix.
- **Test:** `TestStallIsReportedBeforeTheDeadlineDespiteASlowProbe`.
