# D6, ST9: one crash of an HTTP service used an attempt

- **Found by:** the dispatch and stages testers (`dispatch/service_crash_uses_attempt`, `stages/service_crash_uses_attempt`).
- **Symptom:** With `max_attempts: 1`, a valid document ended as `attempts_exhausted`.
- **Cause:** A broken connection was reported like a panic, which is charged from the first time.
- **Fix:** The result says that the service was lost, and the rule for lost workers applies. The item stays in doubt.
- **Rejected:** Deciding by the readiness check after the call. A supervisor or a proxy's other backend can pass it at once.
- **Cost:** A document that crashes its service runs once more. The field `BatchResult.is_service_lost`.
- **Test:** `TestOnlyTheFirstLossOfAServiceUsesNoAttempt`.
