# LIM7: many parked webhooks got no retry

- **Found by** the limits tester.
- **Symptom:** None of 30,000 parked outcomes was attempted again within a `--retry-timeout` of 2 min.
- **Cause:** The pause between two passes had 20 ms for each parked outcome, without a limit.
- **Fix:** The pause is at most a tenth of `--retry-timeout`.
- **Test:** `TestAnyNumberOfParkedOutcomesIsRetriedWithinTheTimeout` replaces the script.
- **Cost:** With the default, a receiver that rejects over 1.3 million outcomes of a cell gets more than 50 attempts a second on average.
