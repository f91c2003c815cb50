# NCA5: one batch that finished during an outage failed all overdue requests

- **Found by** the tester of the capacity fixes.
- **Symptom:** 10 of 10 healthy requests ended as `attempts_exhausted` during a graceful restart.
- **Cause:** The rule of [KN12](KN12-outage-fails-overdue-requests.md) took any finished batch for the end of the outage, even one that had started before it.
- **Fix:** A finished batch is evidence only against the requests that were first declined before it was sent.
- **Test:** `TestBatchThatStartedBeforeAnOutageDoesNotEndIt`.
- **Cost:** A time for each declined request.
