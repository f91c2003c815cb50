# WC4: a leader of 05b570c does not count an earlier loss of the quorum

**Found by** the tester of [OC3](OC3-mixed-versions-fail-before-deadline.md)'s fix: after 8 s without a quorum, such a leader started a `fail_late` request's
stage 3 s after the deadline.

**Cause.** This release logs the lost time in `clock_lags`, which 05b570c ignores.

**Why it stays open.** The decision is made by the released binary, which reads two values for it. Both were used before, and caused worse bugs.

- `clock_lost` ends every earlier deadline, also one that is an hour away. That was OC3.
- The log clock also drives retention. With the outage in it, outcomes expire early and a resend runs again. That was H6.

Denying such a member the leadership would stop a cell in which only it has the latest entries.

**Test.** `operator/mixed_versions_extend_deadline`, an expected failure.

**Closed** by wire version 4: no node of 05b570c can join a cluster of this build, so the script was deleted.
