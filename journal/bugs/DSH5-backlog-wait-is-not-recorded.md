# DSH5: the wait in a backlog was blamed on commits and the network

**Found by.** The dashboard tester, and the user tester as USR12.

**Symptom.** A minute in a backlog counted as time outside the stages, and one request's explanation omitted it.

**Cause.** Nothing recorded when a background request started.

**Fix.** Its outcome and the timeline's sums have the time before its start, and both explanations show it.

**Tests.** `TestLateBackgroundRequestsAreAttributedToTheBacklog`, `TestExplanationIncludesTheWaitInTheBacklog`, `TestCallsFindRequestsThatWaitOnDisk`.

**Cost.** A background outcome grows by about 7 bytes, and its answer has `backlog_ms`. A new leader knows only when it recovered a started request, so it reports no time.

**Rejected.** Naming the backlog among the unrecorded times passed the script, and told the user nothing.
