# YF1: a burst of several streams times out (part of HF9)

- **Found by** the tester who checked clients' histories after the last fixes.
- **Symptom:** Spread over two streams, up to 128 of 150 `at_most_once` requests ended as `effect_unknown`, as with 05b570c.
- **Cause:** The second fix of [HF9](HF9-burst-after-lone-requests-times-out.md) allowed each stream three quarters of the timeout.
- **Fix:** That of HF9, in which the streams of a batch add up.
