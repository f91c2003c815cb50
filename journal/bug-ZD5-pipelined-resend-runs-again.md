# ZD5: a pipelined resend that a partition delays runs again (open)

- **Found by** the history tester, also in 05b570c. It is a remainder of HD3.
- **Symptom:** Two resends were pipelined to an unreachable gateway, and succeeded at another. The partition healed after the retention, and the second ran again.
- **Cause:** The first response renews the connection's `idleSince`, so the second resend gets no `networkDelay`.
- **Untried:** Keeping the earlier `idleSince` for a request that `takeArrival` finds pipelined. That would miss one whose segment arrives after the first response.
- **Test:** `storage/pipelined_resend_runs_again.py`, an expected failure.
