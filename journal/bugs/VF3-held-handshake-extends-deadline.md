# VF3: a held TLS handshake extended a `fail_late` deadline

- **Found by** the tester of the fix of [ZD4](ZD4-pooled-tls-connection-shortens-deadline.md).
- **Symptom:** With the released Python SDK, an `at_most_once` stage started 1.5 s after the deadline.
- **Cause:** The fix omitted a handshake that was not known to be the call's own.
- **Fix:** That change is undone.
- **Test:** `TestFailLateCountsTheHandshake`.

**Now.** With [two bounds](../first-sent.md#two-bounds) the stage can start that late again, but `completed_late` is true. That is an exact limit in docs/guarantees.md.
