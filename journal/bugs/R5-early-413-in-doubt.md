# R5: a service's early 413 became `effect_unknown`

- **Found by:** the reports tester (`reports/early_rejection_is_in_doubt`).
- **Symptom:** Five to nine of 20 large documents were in doubt with a broken pipe.
- **Cause:** net/http drops a response if it sees the error of writing the body first.
- **Fix:** The connection delays a write error until the response has been read, for up to 1 s. `Expect: 100-continue` was rejected: some
  servers ignore it, which delays every call, and others answer 100 before they refuse.
- **Cost:** None.
- **Test:** `TestRefusalBeforeTheBodyFailsTheItem`.
