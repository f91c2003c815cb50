# COR4, WRK13: one bad service or one slow document stopped a stage beside idle machines

- **Found by** the core tester and the workers tester.
- **Symptom:** At one request a second, all attempts ran on one broken machine, or all requests waited for one document of 25 s.
- **Cause:** A stage took a slot of another only if it had none in any state, or from a pressure of 0.25.
- **Fix:** A shard in which no slot can serve within 0.1 s asks the workers in turn for an idle slot, first those without a failing one. A retry avoids the machines with a failing slot. See [one definition of a worker that can serve](../usable-capacity.md).
- **Test:** `TestQueuedRequestStartsOnAnIdleSlot`, `TestLongDocumentLeavesItsStageTheIdleSlotsOfItsMachine`.
- **Cost:** One field in a claim. A stage whose service is down takes up to half of the idle slots of each machine. A retry on a machine waits up to 0.5 s for another.
- **Failed attempt:** Claims alone left the retries on the other slots of the failing machine, which look healthy until they have failed too.
