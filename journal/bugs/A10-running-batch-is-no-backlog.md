# A10: a running batch was no backlog

Found by the admission tester. 25 of 50 requests were late on one worker, and none refused.

- **Cause.** The estimate decayed to the queued work within 45 ms.
- **Fix.** It keeps up to one batch while every worker may be busy. At most 1 of 25 is late. A request inside its reserved bucket is still admitted behind up to its whole deadline.
- **Cost.** None measured.
- **Tests.** `TestRunningBatchIsABacklogWhileNoWorkerIsFree`.
