# COR2: one slow first call of a new worker stopped its whole stage

- **Found by** the core tester.
- **Symptom:** A long request stayed queued beside four idle workers, and admission refused all later ones.
- **Cause:** A straggler that was due for a probe stood first among the idle workers and declined the request, which ended the offers.
- **Fix:** The offers pass over such a worker, and it declines only if another would finish no later. See [one definition of a worker that can serve](../usable-capacity.md).
- **Test:** `TestStragglerThatDeclinesALongRequestDoesNotHideTheOtherWorkers`, `TestSlowOrDistantWorkerDoesNotYieldToOneThatIsBusyForLong`.
- **Cost:** None measured.
