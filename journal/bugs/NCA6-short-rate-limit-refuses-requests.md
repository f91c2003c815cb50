# NCA6: 5 s of status 429 refused a quarter of a stream whose requests all fit

- **Found by** the tester of the capacity fixes.
- **Symptom:** 178 to 276 of 800 requests were `overloaded`. Now none is.
- **Cause:** That of [NCA1](NCA1-backlog-drains-slowly-after-outage.md). Admission charged each deferred request a whole setup, and each of their batches as extra work.
- **Fix:** That of NCA1, and neither is charged.
- **Test:** `TestAdmissionChargesDeferredRequestsNoBatchesOfTheirOwn`.
- **Cost:** Admission does not see the setups of the small batches that precede a release.
- **Related:** With half of all calls deferred at random and a deadline of 1 s, 7% were still late, because the return from the leader takes 0.5 s. A deferred request with less than 2 s left now stays at its stage: `TestDeferredRequestWithLittleTimeLeftStaysAtItsStage`.
