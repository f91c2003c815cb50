# NCO2: a busy canary stopped a backlog beside idle stable workers

- **Found by** the core tester.
- **Symptom:** With eight stable slots and one canary slot at a share of 0.5, a backlog with a deadline of 12 h nearly stopped.
- **Cause:** A selected request waited for the canary for an eighth of its remaining time, here 90 minutes. A leader starts only about twice the requests that are in batches, so those that waited filled its window.
- **Fix:** A background request waits for at most one background batch and the 100 ms of a refill, which is the wait that the window has room for.
- **Failed attempt:** With 200 ms, a share of 1 on a slow canary still left only 58% of the stable workers' rate in the test.
- **Test:** `TestBusyCanaryDoesNotThrottleABacklog`.
- **Cost:** A canary that is always busy runs less of a backlog than its share.
