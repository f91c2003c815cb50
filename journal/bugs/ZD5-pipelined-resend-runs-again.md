# ZD5: a pipelined resend that a partition delayed ran again

- **Found by** the history tester, also in 05b570c. It is a remainder of HD3.
- **Symptom:** Two resends were pipelined to an unreachable gateway, and succeeded at another. The partition healed after the retention, and the second ran again.
- **Cause:** The first response renewed `idleSince`, so the second resend got no `networkDelay`. A pipelined first attempt skipped `confirmFirstAttempt` likewise.
- **Fix:** A response counts only once it is acknowledged, which a closed client never does. For a resend it must also precede the arrival by two round trips and 40 ms,
  because its acknowledgement can release the pipeline's next segment. A repeat of the previous key needs no such gap.
- **Rejected:** Never renewing for a pipelined request: a busy connection would age without limit.
- **Cost:** One system call per call. One more 504 for a resend that closely follows the end of an idle time near the retention.
- **Limit:** A resend that is held until well after an acknowledged response looks like a new one, as in [H4](H4-delayed-attempt-runs-again.md).
- **Tests:** `TestPipelinedResendsThatMayBeStaleOnlyReadTheirKeys`, `TestResponseEndsTheIdleTimeOnlyForLaterRequests`.

**Now.** [The first-sent time](../first-sent.md) replaces this mechanism and removes its limit. Test: `TestHeldAttemptsOnlyReadTheirKeys`.
