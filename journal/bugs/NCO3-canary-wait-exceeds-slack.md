# NCO3: requests waited for a busy canary beyond their slack

- **Found by** the core tester.
- **Symptom:** Four stages of 0.4 s had a deadline of 2 s, and one canary slot each. Requests ended late beside idle stable workers.
- **Cause:** The limit of the wait was an eighth of the remaining time, which includes the time that the rest of the route needs.
- **Fix:** It is an eighth of the slack, so the waits of all stages together fit it.
- **Test:** `TestWaitsForBusyCanariesFitTheSlack`. Without the fix, 80% are on time.
- **Cost:** More tight requests are diverted.
