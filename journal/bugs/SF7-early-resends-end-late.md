# SF7: early resends were accepted and ended late

- **Found by** the tester of the fix of [YD2](YD2-early-resends-throttle-stream.md).
- **Symptom:** In a flood of resends, a quarter of the accepted ones were late.
- **Cause:** Judging a resend by a whole deadline hid its lateness from the correction of the backlog.
- **Fix:** That change is undone.
- **Test:** `TestEarlyResendsThatEndLateLimitTheirStream`.
