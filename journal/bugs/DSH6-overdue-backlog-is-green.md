# DSH6: the page was green while a backlog was overdue

**Found by.** The dashboard tester.

**Symptom.** 2,909 paused requests were minutes overdue under "Every stream is at least 99% on time".

**Cause.** Only outcomes counted, and the status had no deadlines.

**Fix.** The leader counts the waiting requests that are overdue, or will be at the present rate, from the queue's groups. Over 1% raise a warning. The row says why a backlog has no estimate.

**Tests.** `TestBacklogCountsTheRequestsThatWillBeLate`, and "held and overdue backlog" of `TestDashboardInABrowser`.

**Rejected.** Comparing the finish with the stream's deadline, since a request can have a longer one. A queue with over 512 groups rounds due times down by up to 71 minutes, and can warn that much too early.
