# ZD6: after a gateway's pause, a timely resend gets `resend_expired` (open)

- **Found by** the history tester, who did not see it in 05b570c.
- **Symptom:** With a retention of 4 s and a pause of 4.6 s, resends that were 0.15 s old expired. Nothing runs twice.
- **Cause:** `handleMessage` takes `minClockOffset` from a grant that waited through the pause, so the leader adds the pause to each call's age.
- **Untried:** Keeping the larger bound, less the drift. A bound that is too large would let an expired resend run again, which is worse.
- **Test:** `storage/stale_grant_expires_timely_resend.py`, an expected failure.
