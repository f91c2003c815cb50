# K8: hedged group runs after cancel

Found by the leads tester. A hedged group started a stage after `cancelled`.

- **Cause.** No inventory listed the attempts that had lost.
- **Fix.** Inventories list them, and only an inventory ends a cancelled request. `fail_late` relies on the worker's check between members (H9).
- **Cost.** A cancellation waits for those attempts.
- **Tests.** `TestCancellationWaitsForTheSupersededAttemptOfAGroup`.
