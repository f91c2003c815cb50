# ZD6: after a gateway's pause, a timely resend got `resend_expired`

- **Found by** the history tester, who did not see it in 05b570c.
- **Symptom:** With a retention of 4 s and a pause of 4.6 s, resends that were 0.15 s old expired. Nothing ran twice.
- **Cause:** `minClockOffset` came from a grant that waited through the pause, so the leader added the pause to each call's age.
- **Fix:** A grant that took over 150 ms leaves the previous bound, less the drift, if that is larger.
- **Rejected:** Always keeping the larger bound. After the leader's clock has stopped it is too large, and an expired resend would run again.
  So the bound must also fit the upper one that the demand's send time gives.
- **Cost:** The gateway keeps the times of its unanswered demands. A term's first grant has no previous bound.
- **Test:** `TestDelayedGrantKeepsTheClockOffsetUnlessItContradictsIt`.
