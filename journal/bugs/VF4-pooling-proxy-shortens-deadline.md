# VF4: `fail_late` fails early behind a pooling proxy (closed with ZD4)

- **Found by** the tester of the fix of [ZD4](ZD4-pooled-tls-connection-shortens-deadline.md).
- **Symptom:** After a gateway's pause, 11 of 12 requests failed after about half of their deadline.
- **Cause:** The proxy reuses a handshake that another call began, and forwards curl's `User-Agent`, which the fix took as proof of the contrary.
- **Fix:** None; that attempt is undone.
- **Test:** ZD4's expected failure.
