# VF2: a burst of TLS connections was refused

- **Found by** the tester of the fix of [ZD4](ZD4-pooled-tls-connection-shortens-deadline.md).
- **Symptom:** An idle gateway refused about 270 of 600 reserved submissions.
- **Cause:** The CPU time of the other handshakes exceeded the 100 ms that the fix took for a pause.
- **Fix:** That change is undone.
- **Test:** None of its own, since the refusal no longer exists. The tester's script passes.
